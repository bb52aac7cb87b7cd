"""Racing clients that vivify and invalidate items with the meta flags N and I, beside text and binary clients."""

import time

from faults import injections
from faults.fault_fleet import find_busiest_lender, get_first_endpoint
from faults.history_run import HistoryRun
from faults.racing_fleet import RacingFleet
from support.fleet import make_tenant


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
    with RacingFleet(tmp_path, lease_term_seconds=5) as fleet:
        fleet.start()
        with fleet.start_clients(preload=True, clients=3, keys=10_000, meta_flags_percent=50) as history:
            history.wait_for_count("server_memtide_remote_hits", 3000)
            with injections.pause_server(fleet, find_busiest_lender(fleet.lenders)):
                time.sleep(0.5)
                wait_for_wins(history, 20)
            history.wait_for_count("server_memtide_remote_hits", 3000)
            wait_for_wins(history, 20)
