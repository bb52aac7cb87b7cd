"""With replicas, the loss of a rack or of every replica loses no item, and the loss of both copies is only a miss."""

import time

import pytest

from faults import injections
from faults.fault_fleet import FaultFleet, find_busiest_lender, get_first_endpoint
from faults.history_run import HistoryRun
from replicas.measurements import TENANT, count_lost_items, wait_until_replicated
from support.processes import wait_until

ITEM_COUNT = 4000


def make_value(index):
    return b"%08d" % index * 125


def count_hits(client):
    hit_count = 0
    for start in range(0, ITEM_COUNT, 100):
        values = client.get_many([str(index) for index in range(start, start + 100)])
        assert all(value == make_value(int(key)) for key, value in values.items())
        hit_count += len(values)
    return hit_count


def wait_until_unprotected(borrower):
    wait_until(lambda: borrower.get_tenant_status(TENANT)["rack_survival_share"] < 0.01, "a census without replicas")


@pytest.fixture
def replicated_fleet(tmp_path):
    """Servers 1 and 2 share a rack and hold the first copies. Server 3 joins later, and holds the replicas."""
    with FaultFleet(tmp_path, 32 * 1024, lease_term="20s", read_timeout="10s") as fleet:
        borrower = fleet.add_proxied_server(fleet.make_tenant(TENANT, 40, 40) | {"compression": "off"})
        for _ in range(2):
            fleet.add_proxied_server(fleet.make_tenant("idle", 300, 40), rack="first")
        second = fleet.add_proxied_server(fleet.make_tenant("idle", 900, 40), rack="second")
        fleet.start()
        second.run_command("drain", "--force")
        borrower.run_command("reserve", TENANT, fleet.format_pages(340), "--for", "1h")
        client = borrower.connect(TENANT)
        # A write evicts if a stalled lender makes it wait, so the lost items are written again.
        while missing := [index for index in range(ITEM_COUNT) if not client.touch(str(index))]:
            for index in missing:
                client.set(str(index), make_value(index))
        wait_until_unprotected(borrower)
        second.run_command("drain", "--undo")
        wait_until_replicated(borrower)
        yield fleet


def test_the_crash_of_a_rack_loses_no_item(replicated_fleet):
    borrower, *first_lenders, second = replicated_fleet.servers
    lost_count = count_lost_items(borrower)
    assert second.get_status()["lent_pages"] == 0
    with replicated_fleet.pause_server(borrower):  # So both fail at once.
        for lender in first_lenders:
            lender.kill()
    assert count_hits(borrower.connect(TENANT)) == ITEM_COUNT
    assert count_lost_items(borrower) == lost_count


@pytest.mark.parametrize("notice", ["0s", "1h"])
def test_a_recall_loses_no_item(replicated_fleet, notice):
    borrower, *first_lenders, _ = replicated_fleet.servers
    lost_count = count_lost_items(borrower)
    max(first_lenders, key=lambda lender: lender.get_metric("page_server_written_bytes_total")).run_command(
        "drain", "--force", "--notice", notice)
    replicated_fleet.measure_recovery()
    assert count_hits(borrower.connect(TENANT)) == ITEM_COUNT
    assert count_lost_items(borrower) == lost_count


def test_revoked_replicas_lose_no_item_and_are_restored(replicated_fleet):
    borrower, *_, second = replicated_fleet.servers
    client = borrower.connect(TENANT)
    written_bytes = second.get_metric("page_server_written_bytes_total")
    second.run_command("drain", "--force", "--notice", "0s")
    assert not any(client.add(str(index), b"lock") for index in range(0, ITEM_COUNT, 10))
    assert count_hits(client) == ITEM_COUNT
    wait_until_unprotected(borrower)
    second.run_command("drain", "--undo")
    wait_until_replicated(borrower)
    assert second.get_metric("page_server_written_bytes_total") > written_bytes
    replicated_fleet.measure_recovery()


def test_items_are_absent_once_both_copies_are_lost(replicated_fleet):
    borrower, *lenders = replicated_fleet.servers
    client = borrower.connect(TENANT)
    lost_count = count_lost_items(borrower)
    for lender in lenders:
        lender.run_command("drain", "--force", "--notice", "0s")
    wait_until(lambda: not any(borrower.get_tenant_status(TENANT)[name] for name in ("remote_pages", "replica_pages")))
    assert count_hits(client) < ITEM_COUNT / 2
    wait_until(lambda: count_lost_items(borrower) - lost_count == ITEM_COUNT - count_hits(client), "the removals")
    assert client.add(next(str(index) for index in range(ITEM_COUNT) if client.get(str(index)) is None), b"lock")


@pytest.mark.parametrize("inject", [
    injections.delay_below_read_timeout, injections.reset_connections, injections.recall_pages])
def test_racing_clients_see_no_old_value_in_a_replica(replicated_fleet, inject):
    """Each fault begins while copies are in flight. The delay makes the replies to hedged reads late."""
    fleet = replicated_fleet
    borrower, *first_lenders, second = fleet.servers

    def get_replicated_bytes():
        return borrower.get_metric("tenant_replicated_bytes_total", TENANT)

    with HistoryRun(get_first_endpoint(borrower), preload=True, keys=5000, clients=2, rate=10_000,
                    lender_outages=True) as history:
        replicated_bytes = get_replicated_bytes()
        history.wait_for_count("server_memtide_remote_hits", 1000)
        with history.pause_clients():
            wait_until(lambda: get_replicated_bytes() > replicated_bytes, "a copy")
        for lender in (find_busiest_lender(first_lenders), second):
            with inject(fleet, lender):
                history.wait_for_count("server_memtide_remote_hits", 500)
    assert history.get_window().counts["server_memtide_checksum_failures"] == 0
    fleet.measure_recovery()


def test_racing_clients_see_no_flushed_value_in_a_replica(replicated_fleet):
    """Reads prefer a copy at the server that is not delayed."""
    fleet = replicated_fleet
    borrower, *first_lenders, _ = fleet.servers
    delayed_links = [link for lender in first_lenders for link in fleet.get_links_from(lender)]

    def wait_for_copy():
        """No copy is due if a flush has come just before the pause, so each pause is bounded."""
        initial_bytes = borrower.get_metric("tenant_replicated_bytes_total", TENANT)

        def has_copied():
            return borrower.get_metric("tenant_replicated_bytes_total", TENANT) > initial_bytes

        def pause_until_copied():
            history.wait_for_count("server_memtide_remote_hits", 200)
            with history.pause_clients():
                end_time = time.monotonic() + 3
                wait_until(lambda: has_copied() or time.monotonic() > end_time)
            return has_copied()

        wait_until(pause_until_copied, "a copy")

    with (fleet.proxy.inject_fault(delayed_links, delay_ms=2),
          HistoryRun(get_first_endpoint(borrower), keys=10_000, clients=2, rate=10_000, flush_interval="1s",
                     min_requests_per_flush=15_000, lender_outages=True) as history):
        for _ in range(2):
            wait_for_copy()
            history.wait_for_count("flushes", 1)
        history.wait_for_count("server_memtide_remote_hits", 200)
    assert history.get_window().counts["server_memtide_checksum_failures"] == 0
    fleet.measure_recovery()
