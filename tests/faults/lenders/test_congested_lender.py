"""A lender whose borrowers wait in a queue. A growing delay in the proxy is such a queue, since TCP ends there."""

import itertools
import time
from contextlib import ExitStack

import pytest

from faults.fault_fleet import FaultFleet, get_first_endpoint
from faults.history_run import HistoryRun
from support.processes import wait_until


@pytest.mark.parametrize("borrower_count", [1, 14])
def test_full_link_sheds_reads_and_loses_no_page(tmp_path, borrower_count):
    with FaultFleet(tmp_path, page_bytes=32 * 1024, read_timeout="200ms") as fleet:
        donor = fleet.add_proxied_server(fleet.make_tenant("idle", 1500, 100))
        borrowers = [fleet.add_proxied_server(fleet.make_tenant("carts", 16, 16), worker_threads=1)
                     for _ in range(borrower_count)]
        fleet.start()
        with HistoryRun(*map(get_first_endpoint, borrowers), cache_aside=True, keys=2000, value_bytes=1000,
                        write_percent=5, clients=1, rate=400) as history:
            wait_until(lambda: all(borrower.get_metric("tenant_remote_hits_total", "carts") > 200
                                   for borrower in borrowers), "remote hits of each borrower")
            with ExitStack() as faults:
                delays_ms = itertools.cycle([*range(30, 150, 10), 0, 0])
                congested_hit_count = 0

                def advance_queue() -> int:
                    """Takes the next delay, and returns the remote hits that it lets through a standing queue."""
                    delay_ms = next(delays_ms)
                    faults.enter_context(fleet.proxy.inject_fault(fleet.get_links_to(donor), delay_ms=delay_ms))
                    start_time = time.monotonic()
                    time.sleep(0.4)
                    # The first step after a drained queue also reports hits from before it.
                    return history.get_window(start_time).counts["server_memtide_remote_hits"] if delay_ms > 30 else 0

                def has_shed_reads() -> bool:
                    advance_queue()
                    return all(borrower.get_metric("shed_reads_total") > 0 for borrower in borrowers)

                def has_congested_hits() -> bool:
                    nonlocal congested_hit_count
                    congested_hit_count += advance_queue()
                    return congested_hit_count >= 200

                wait_until(has_shed_reads, "shed reads at each borrower")
                wait_until(has_congested_hits, "200 remote hits on the congested link", timeout=180)
            history.wait_for_count("server_memtide_remote_hits", 1000)
        fleet.measure_recovery()
        assert sum(borrower.get_metric("lost_pages_total") for borrower in borrowers) == 0
    assert history.get_window().counts["server_memtide_checksum_failures"] == 0
