"""One of three lenders stops during uploads. tests/sim/transfer_model_test.cpp has the bounds on the delay."""

from faults.fault_fleet import FaultFleet, count_leased_pages, get_first_endpoint
from faults.history_run import HistoryRun
from support.processes import wait_until

PAGE_BYTES = 64 * 1024
LENDER_COUNT = 3
LENDABLE_PAGES = 48
# More than the transfer buffers hold, which are 8 MiB with one maintenance thread.
UPLOAD_BYTES = 10 << 20


def wait_for_uploads(lenders, byte_count):
    def get_written_bytes():
        return sum(lender.get_metric("page_server_written_bytes_total") for lender in lenders)

    expected_bytes = get_written_bytes() + byte_count
    wait_until(lambda: get_written_bytes() >= expected_bytes, f"{byte_count} more uploaded bytes")


def test_uploads_and_remote_hits_continue_at_the_other_lenders(tmp_path):
    """The lease has the longest term, so the stopped lender keeps its pages meanwhile."""
    with FaultFleet(tmp_path, PAGE_BYTES, read_timeout="200ms", lease_term="20s") as fleet:
        # The writes of replicas would count as uploads.
        borrower = fleet.add_proxied_server(fleet.make_tenant("carts", 32, 32) | {"replicas": "off"}, worker_threads=1)
        lenders = [fleet.add_proxied_server(fleet.make_tenant("idle", 16 + LENDABLE_PAGES, 16))
                   for _ in range(LENDER_COUNT)]
        fleet.start()
        borrower.run_command("reserve", "--node", borrower.name, "carts", fleet.format_pages(32 + 120), "--for", "1h")
        wait_until(lambda: all(count_leased_pages(lender, borrower) >= 8 for lender in lenders), "three leases")
        stopped, *healthy = lenders
        with HistoryRun(get_first_endpoint(borrower), cache_aside=True, keys=3000, value_bytes=4000, write_percent=60,
                        clients=2, rate=3000) as history:
            wait_for_uploads([stopped], 4 * PAGE_BYTES)
            with fleet.pause_server(stopped):
                wait_for_uploads(healthy, UPLOAD_BYTES)
                history.wait_for_count("server_memtide_remote_hits", 100)
            fleet.measure_recovery()
        assert history.get_window().counts["failed_connections"] == 0
