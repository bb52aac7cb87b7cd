"""A lender whose borrowers all wait in one queue. The proxy's delay is such a queue, since TCP ends at the proxy."""

from faults.fault_fleet import FaultFleet, get_first_endpoint
from faults.history_run import HistoryRun
from support.processes import wait_until


def test_lender_recalls_pages_while_its_link_is_overloaded(tmp_path):
    with FaultFleet(tmp_path, page_bytes=32 * 1024, read_timeout="200ms") as fleet:
        donor = fleet.add_proxied_server(fleet.make_tenant("idle", 500, 100))
        borrowers = [fleet.add_proxied_server(fleet.make_tenant("carts", 16, 16), worker_threads=1) for _ in range(14)]
        fleet.start()
        with HistoryRun(*map(get_first_endpoint, borrowers), cache_aside=True, keys=2000, value_bytes=1000,
                        write_percent=5, clients=1, rate=400) as history:
            wait_until(lambda: len(donor.get_status()["lent"]) == len(borrowers), "a lease of each borrower")
            with fleet.proxy.inject_fault(fleet.get_links_to(donor), delay_ms=60):
                wait_until(lambda: "link is overloaded" in str(donor.get_json("/v1/trades")), "a recall")
                assert "lending is limited" in donor.read_log()
                history.wait_for_count("server_memtide_remote_hits", 200)
        fleet.measure_recovery()
    assert history.get_window().counts["server_memtide_checksum_failures"] == 0
