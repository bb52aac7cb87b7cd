"""Racing clients that vivify and invalidate items with the meta flags N and I, beside text and binary clients."""

import time

from faults.fault_fleet import FaultFleet, get_first_endpoint
from faults.history_run import HistoryRun
from support.fleet import make_tenant
from support.processes import wait_until


def wait_for_wins(history, win_count):
    for name in ("vivified_item_wins", "stale_item_wins"):
        history.wait_for_count(name, win_count)


def test_each_missing_or_stale_item_has_exactly_one_winner(fleet):
    server = fleet.add_server("home", make_tenant("shop", "64MiB"))
    fleet.start()
    with HistoryRun(get_first_endpoint(server), keys=100, clients=6, pipeline=2, no_losses=True, no_ttls=True,
                    filler_percent=0, meta_flags_percent=50) as history:
        wait_for_wins(history, 50)


def test_vivified_and_stale_items_during_a_lender_outage(tmp_path):
    with FaultFleet(tmp_path, page_bytes=32 * 1024, lease_term="20s") as fleet:
        borrower = fleet.add_proxied_server(fleet.make_tenant("carts", 16, 16))
        lender = fleet.add_proxied_server(fleet.make_tenant("idle", 400, 100))
        fleet.start()
        borrower.run_command("reserve", "carts", fleet.format_pages(216), "--for", "1h")
        wait_until(lambda: lender.get_status()["lent_pages"] >= 200, "the reserved pages")
        with HistoryRun(get_first_endpoint(borrower), preload=True, clients=6, keys=3000, large_value_bytes=40_000,
                        lender_outages=True, abandon_timeout="20ms", meta_flags_percent=50) as history:
            history.wait_for_count("server_memtide_remote_hits", 500)
            with fleet.pause_server(lender):
                time.sleep(0.5)
                history.wait_for_count("vivified_item_wins", 1)
            history.wait_for_count("server_memtide_remote_hits", 500)
            wait_for_wins(history, 10)
