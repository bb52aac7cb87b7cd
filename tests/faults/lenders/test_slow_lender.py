"""Stalled reads, and the empty reads that follow them on the same connection, under the history checker."""

from faults.fault_fleet import FaultFleet, count_leased_pages, find_busiest_lender, get_first_endpoint
from faults.history_run import HistoryRun
from faults.slow_lender import pause_repeatedly
from support.processes import wait_until


def test_borrower_moves_off_a_lender_that_stalls(tmp_path):
    """The pauses are shorter than the read timeout, so the lender need not become suspect."""
    with FaultFleet(tmp_path, page_bytes=32 * 1024, read_timeout="200ms") as fleet:
        borrower = fleet.add_proxied_server(fleet.make_tenant("carts", 40, 40))
        lenders = [fleet.add_proxied_server(fleet.make_tenant("idle", 900, 100)) for _ in range(2)]
        fleet.start()
        with HistoryRun(get_first_endpoint(borrower), cache_aside=True, preload=True, keys=4000, value_bytes=1000,
                        write_percent=5, clients=2, rate=2000) as history:
            history.wait_for_count("server_memtide_remote_hits", 2000)
            slow_lender = find_busiest_lender(lenders)
            with pause_repeatedly(slow_lender, pause_seconds=0.15, run_seconds=0.1):
                wait_until(lambda: "avoiding the slow lender" in borrower.read_log(), "the lender to be avoided")
                wait_until(lambda: count_leased_pages(slow_lender, borrower) == 0, "the lease to end")
                history.wait_for_count("server_memtide_remote_hits", 1000)
        fleet.measure_recovery()
    assert history.get_window().counts["server_memtide_checksum_failures"] == 0
