"""Racing clients that vivify and invalidate items with the meta flags N and I, beside text and binary clients."""

import time

import pytest

from faults import injections
from faults.fault_fleet import FaultFleet, find_busiest_lender, get_first_endpoint
from faults.history_run import HistoryRun
from faults.racing_fleet import RacingFleet
from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until


def wait_for_wins(history, win_count):
    for name in ("vivified_item_wins", "stale_item_wins"):
        history.wait_for_count(name, win_count)


def run_outage(history, pause_lender):
    """`pause_lender` returns a context manager. Each sixth of the hits and quarter of the wins has its own timeout."""
    def wait_for_remote_hits():
        for _ in range(6):
            history.wait_for_count("server_memtide_remote_hits", 500)

    def wait_for_twenty_wins():
        for _ in range(4):
            wait_for_wins(history, 5)

    wait_for_remote_hits()
    with pause_lender():
        time.sleep(0.5)
        wait_for_twenty_wins()
    wait_for_remote_hits()
    wait_for_twenty_wins()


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
            run_outage(history, lambda: fleet.pause_server(lender))


@pytest.mark.skipif(is_sanitizer_build(), reason="three racing tenants need too much CPU time")
def test_vivified_and_stale_items_of_racing_tenants_during_a_lender_outage(tmp_path):
    with RacingFleet(tmp_path, lease_term_seconds=5) as fleet:
        fleet.start()
        with fleet.start_clients(preload=True, clients=3, keys=10_000, meta_flags_percent=50) as history:
            run_outage(history, lambda: injections.pause_server(fleet, find_busiest_lender(fleet.lenders)))
