"""Each fault once, under racing clients, with every history and every polled ledger checked."""

import signal
import time
from contextlib import ExitStack

import pytest

from faults import injections
from faults.fault_fleet import FaultFleet, find_busiest_lender, get_first_endpoint
from faults.history_run import HistoryRun
from faults.racing_fleet import RacingFleet
from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until

LEASE_TERM_SECONDS = 1
WITHIN_TERM = 0.3 * LEASE_TERM_SECONDS
BEYOND_TERM = 3 * LEASE_TERM_SECONDS  # A session with this term expires 2.8 s after its last heartbeat.


@pytest.fixture
def racing_fleet(tmp_path):
    with RacingFleet(tmp_path, LEASE_TERM_SECONDS) as fleet:
        fleet.start()
        yield fleet


@pytest.fixture
def history(racing_fleet):
    with racing_fleet.start_clients(preload=True, clients=3) as run:
        wait_for_remote_majority(run)
        yield run


def wait_for_remote_majority(history):
    def has_remote_majority():
        start_time = time.monotonic()
        history.wait_for_count("server_get_hits", 10_000)
        return history.get_window(start_time).get_remote_share() > 0.5

    wait_until(has_remote_majority, "most hits to be remote")


def start_reserved_pair(fleet):
    """Returns a borrower whose tenant `carts` holds 800 remote pages, and its lender."""
    borrower = fleet.add_proxied_server(fleet.make_tenant("carts", 40, 40))
    lender = fleet.add_proxied_server(fleet.make_tenant("idle", 900, 100))
    fleet.start()
    borrower.run_command("reserve", "carts", fleet.format_pages(840), "--for", "1h")
    wait_until(lambda: lender.get_status()["lent_pages"] == 800, "the reserved pages")
    return borrower, lender


def check_recovery(fleet, history):
    fleet.measure_recovery()
    wait_for_remote_majority(history)


@pytest.mark.parametrize("inject, role, seconds", [
    (injections.kill_server, "lender", BEYOND_TERM),
    (injections.restart_server, "lender", 0),
    (injections.restart_server, "borrower", 0),
    (injections.terminate_server, "lender", 0),
    (injections.pause_server, "lender", WITHIN_TERM),
    (injections.pause_server, "lender", BEYOND_TERM),
    (injections.pause_server, "borrower", BEYOND_TERM),
    (injections.reset_connections, "lender", WITHIN_TERM),
    (injections.block_both_ways, "lender", WITHIN_TERM),
    (injections.block_both_ways, "borrower", BEYOND_TERM),
    (injections.block_outgoing, "lender", BEYOND_TERM),
    (injections.block_incoming, "lender", BEYOND_TERM),
    (injections.delay_below_read_timeout, "lender", WITHIN_TERM),
    (injections.delay_above_read_timeout, "lender", LEASE_TERM_SECONDS),
    (injections.recall_pages, "lender", WITHIN_TERM),
    (injections.drain_server, "lender", WITHIN_TERM),
    (injections.reserve_memory, "borrower", LEASE_TERM_SECONDS),
    (injections.reload_tenants, "lender", WITHIN_TERM),
    (injections.reload_tenants, "borrower", WITHIN_TERM),
    (injections.surge_tenant, "lender", 0),
])
def test_promises_hold(racing_fleet, history, inject, role, seconds):
    server = find_busiest_lender(racing_fleet.lenders) if role == "lender" else racing_fleet.borrowers[0]
    with inject(racing_fleet, server):
        time.sleep(seconds)
    check_recovery(racing_fleet, history)
    # A remote read of too few bytes is a legal miss in the history, and shows only here.
    assert history.get_window().counts["server_memtide_checksum_failures"] == 0
    if role == "lender":
        assert history.get_window().counts["failed_connections"] == 0


@pytest.mark.parametrize("role", ["lender", "borrower"])
def test_abandoned_writes_never_overwrite_their_retries(racing_fleet, role):
    with racing_fleet.start_clients(preload=True, clients=6, pipeline=32) as history:
        wait_for_remote_majority(history)
        server = find_busiest_lender(racing_fleet.lenders) if role == "lender" else racing_fleet.borrowers[0]
        for _ in range(8):
            with injections.pause_server(racing_fleet, server):
                time.sleep(0.15)
            history.wait_for_count("operations", 5000 if is_sanitizer_build() else 20_000)
        assert history.get_window().counts["abandoned_writes"] > 0


def test_clients_that_retry_before_they_close_read_no_old_value(racing_fleet):
    with racing_fleet.start_clients(preload=True, clients=6, pipeline=32, early_retry_percent=100) as history:
        wait_for_remote_majority(history)
        lender = find_busiest_lender(racing_fleet.lenders)
        for _ in range(8):
            with injections.pause_server(racing_fleet, lender):
                time.sleep(0.15)
            history.wait_for_count("operations", 5000)
        assert history.get_window().counts["early_retries"] > 0


@pytest.mark.parametrize("inject, seconds", [(injections.pause_server, 0.4), (injections.block_both_ways, 1.5)])
def test_outage_within_the_term_loses_only_evicted_items(tmp_path, inject, seconds):
    """A stored add, or a mutation's report of absence, shows that an item is lost."""
    with FaultFleet(tmp_path, page_bytes=32 * 1024, lease_term="20s") as fleet:
        borrower, lender = start_reserved_pair(fleet)
        with HistoryRun(get_first_endpoint(borrower), preload=True, keys=10_000, rate=10_000, filler_percent=0,
                        lender_outages=True) as history:
            history.wait_for_count("server_memtide_remote_hits", 1000)
            with inject(fleet, lender):
                time.sleep(seconds)
            history.wait_for_count("server_memtide_remote_hits", 15_000)
        statistics = borrower.connect("carts").stats()
        assert borrower.get_metric("lost_pages_total") == 0
    counts = history.get_window().counts
    # The checker assumes that a touch with noreply finds an item that may have expired, and then counts a loss.
    tolerance = counts["operations"] // 1000
    assert counts["lost_items"] <= statistics[b"evictions"] + tolerance
    assert counts["phantom_items"] <= tolerance
    # An append, prepend, incr or decr invalidates its key after its wait.
    assert (counts["lost_items"] + counts["invalidated_items"]
            <= statistics[b"evictions"] + statistics[b"memtide_removed_lender_lost"] + tolerance)


def test_pause_fails_no_waiting_write(tmp_path):
    """The pause outlasts the 2 s for which a write waits for a page. Slow uploads keep the writers waiting."""
    with FaultFleet(tmp_path, page_bytes=32 * 1024, injected_latency="8ms") as fleet:
        borrower, _ = start_reserved_pair(fleet)
        with HistoryRun(get_first_endpoint(borrower), cache_aside=True, preload=True, keys=2000, value_bytes=8000,
                        write_percent=90) as writes:
            writes.wait_for_count("operations", 200)
            with fleet.pause_server(borrower):
                time.sleep(2.2)
            writes.wait_for_count("hits", 1)
    assert writes.get_window().counts["server_errors"] == 0


def test_corrupted_pages_become_misses(racing_fleet, history):
    with injections.corrupt_pages(racing_fleet, find_busiest_lender(racing_fleet.lenders)):
        wait_until(lambda: racing_fleet.proxy.get_corrupted_value_count() > 1000, "1000 corrupted values")
    check_recovery(racing_fleet, history)
    assert history.get_window().counts["server_memtide_checksum_failures"] > 0


def test_fleet_trades_without_seeds(racing_fleet, history):
    survivor = racing_fleet.lenders[-1]
    with injections.kill_all_seeds(racing_fleet, survivor):
        survivor.run_command("recall")
        wait_until(lambda: survivor.get_status()["member_count"] == 3, "the seeds to be removed")
        wait_until(lambda: survivor.get_status()["lent_pages"] > 0, "a new lease")
    check_recovery(racing_fleet, history)


def test_histories_cover_every_protocol_and_large_values(racing_fleet):
    with racing_fleet.start_clients(preload=True, clients=3, keys=5000, large_value_percent=5) as history:
        wait_for_remote_majority(history)
        for name in ("text_operations", "meta_operations", "binary_operations", "large_hits"):
            history.wait_for_count(name, 100)


@pytest.mark.parametrize("protocol", ["text", "meta", "binary"])
def test_each_protocol_reports_a_violation(fleet, protocol):
    """Two endpoints that are one tenant overwrite each other's keys."""
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    with (pytest.raises(AssertionError, match="foreign value|no linearization"),
          HistoryRun(*[get_first_endpoint(server)] * 2, protocol=protocol, keys=100) as run):
        wait_until(lambda: run.get_window().counts["violations"], "a violation")


def test_missing_reply_fails_the_run(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    with (pytest.raises(AssertionError, match="no reply within the timeout"),
          HistoryRun(get_first_endpoint(server), reply_timeout="200ms") as run):
        run.wait_for_count("hits", 1)
        server.send_signal(signal.SIGSTOP)
        wait_until(lambda: run.get_window().counts["failed_connections"] >= 4, "a timeout of each client")


def test_flush_removes_remote_items(racing_fleet):
    """A slow build does not fill a tenant's local pages in 1 s, so each flush also waits for enough requests."""
    with racing_fleet.start_clients(flush_interval="1s", min_requests_per_flush=15_000) as history:
        history.wait_for_count("flushes", 6)
        for _ in range(4):  # Each part has its own timeout.
            history.wait_for_count("server_memtide_remote_hits", 2500)


def test_delayed_writes_miss_recalled_pages(tmp_path):
    """The proxy delivers page writes after the lender's own tenant has filled the pages that they address.

    Such a write would destroy keys along with values, so that the tenant would miss although its items fit.
    """
    value_bytes = 2000
    with FaultFleet(tmp_path, page_bytes=32 * 1024) as fleet, ExitStack() as stack:
        borrower, lender = start_reserved_pair(fleet)
        # The borrower is still writing to empty pages when the link is blocked.
        writes = stack.enter_context(HistoryRun(get_first_endpoint(borrower), cache_aside=True, preload=True,
                                                clients=1, keys=10_000, value_bytes=value_bytes, rate=4000))
        writes.wait_for_count("operations", 2000)
        key_count = 900 * fleet.page_bytes // value_bytes * 85 // 100
        with injections.block_incoming(fleet, lender):
            writes.wait_for_count("operations", 1000)
            lender.run_command("drain", "--notice", "0s")
            reads = stack.enter_context(HistoryRun(get_first_endpoint(lender), cache_aside=True, preload=True,
                                                   clients=1, keys=key_count, value_bytes=value_bytes))
            reads.wait_for_count("hits", 1)
        fleet.measure_recovery()
        reads.wait_for_count("hits", 2 * key_count)
        writes.wait_for_count("hits", 1)
    assert reads.get_window().counts["misses"] == 0
