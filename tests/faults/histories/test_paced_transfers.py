"""Faults while the page transfers of many borrowers are slowed, and half done, at one lender."""

import time
from contextlib import ExitStack, contextmanager

import pytest

from faults import injections
from faults.fault_fleet import FaultFleet, get_first_endpoint
from faults.history_run import HistoryRun
from support.processes import wait_until

BORROWER_COUNT = 10
LENDABLE_PAGES = 900
PAGE_BYTES = 32 * 1024
# In pages. A borrower whose transfers stay stopped needs 0.8 s for each, so wait_until times out before this count.
UPLOAD_COUNT = 200
DELAYED_UPLOAD_COUNT = 40


@pytest.fixture
def shared_fleet(tmp_path):
    """The lender is the first server.

    The borrowers gain equally from a page, and together need more than it has. So without max_remote, the market may
    leave the last one to recover without a lease.
    """
    with FaultFleet(tmp_path, PAGE_BYTES, read_timeout="200ms") as fleet:
        lender = fleet.add_proxied_server(fleet.make_tenant("idle", 100 + LENDABLE_PAGES, 100))
        max_remote = fleet.format_pages(LENDABLE_PAGES // BORROWER_COUNT)
        tenant = fleet.make_tenant("carts", 16, 16) | {"max_remote": max_remote}
        for _ in range(BORROWER_COUNT):
            fleet.add_proxied_server(tenant, worker_threads=1)
        fleet.start()
        for borrower in fleet.servers[1:]:
            borrower.run_command("reserve", "--node", borrower.name, "carts", fleet.format_pages(80), "--for", "1h")
        wait_until(lambda: len(lender.get_status()["lent"]) == BORROWER_COUNT, "a lease of each borrower")
        yield fleet


def start_writers(borrowers):
    return HistoryRun(*map(get_first_endpoint, borrowers), cache_aside=True, keys=2000, value_bytes=2000,
                      write_percent=80, clients=2, rate=1000)


def wait_for_uploads(lender, upload_count):
    expected_bytes = lender.get_metric("page_server_written_bytes_total") + upload_count * PAGE_BYTES
    wait_until(lambda: lender.get_metric("page_server_written_bytes_total") >= expected_bytes,
               f"{upload_count} more uploads")


@contextmanager
def queue_borrowers(fleet):
    """Delays the lender's link so that the borrowers slow their transfers."""
    lender = fleet.servers[0]
    with fleet.proxy.inject_fault(fleet.get_links_to(lender), delay_ms=25):
        wait_for_uploads(lender, DELAYED_UPLOAD_COUNT)
        yield


def wait_for_transfers_of_each(borrowers):
    """A borrower demotes more than its local pages hold only if its uploads complete."""
    expected_bytes = {borrower: borrower.get_metric("tenant_demoted_bytes_total", "carts") + 32 * PAGE_BYTES
                      for borrower in borrowers}
    for borrower, byte_count in expected_bytes.items():
        wait_until(lambda: borrower.get_metric("tenant_demoted_bytes_total", "carts") >= byte_count,
                   f"uploads of {borrower.name}")


@pytest.mark.parametrize("inject", [injections.pause_server, injections.kill_server, injections.block_both_ways])
def test_failed_borrowers_do_not_block_another(shared_fleet, inject):
    lender, survivor, *others = shared_fleet.servers
    with start_writers([survivor]) as survivor_history, start_writers(others):
        with ExitStack() as faults:
            with queue_borrowers(shared_fleet):
                for borrower in others:
                    faults.enter_context(inject(shared_fleet, borrower))
            wait_for_uploads(lender, UPLOAD_COUNT)
            survivor_history.wait_for_count("server_memtide_remote_hits", 100)
        shared_fleet.measure_recovery()
        wait_for_transfers_of_each(shared_fleet.servers[1:])
    assert survivor_history.get_window().counts["failed_connections"] == 0


@pytest.mark.parametrize("inject", [injections.pause_server, injections.kill_server, injections.block_both_ways,
                                    injections.reset_connections])
def test_borrowers_resume_after_the_lender_fails_during_transfers(shared_fleet, inject):
    lender, *borrowers = shared_fleet.servers
    with start_writers(borrowers) as history:
        with ExitStack() as faults:
            with queue_borrowers(shared_fleet):
                faults.enter_context(inject(shared_fleet, lender))
            time.sleep(2)  # Beyond the transfer timeout.
            history.wait_for_count("operations", 2000)
        shared_fleet.measure_recovery()
        wait_for_transfers_of_each(borrowers)
    assert history.get_window().counts["failed_connections"] == 0
