"""Stalled, slow and greedy clients are not closed, and the server's memory stays bounded.

A healthy client runs meanwhile. Its latency is for `faults.demanding_clients` to measure; `JobLevelTest` and
`EndpointTest` check that it does not wait for the others."""

import resource

import pytest

from faults import demanding_clients
from faults.demanding_clients import MIB, start_memtide
from support.processes import is_sanitizer_build
from support.text_connection import TextConnection


def assert_no_failure(target: demanding_clients.Target, max_added_mib: int) -> None:
    assert target.outcome.failure_count == 0
    assert target.outcome.probe_seconds
    assert TextConnection(target.endpoint).get_statistic("memtide_evicted_connections") == 0
    assert is_sanitizer_build() or target.outcome.added_bytes < max_added_mib * MIB


def test_stalled_writers(fleet):
    target = start_memtide(fleet, total_mib=64, max_buffered="4MiB")
    demanding_clients.run_stalled_writers(target, client_count=100, seconds=1.5)
    assert_no_failure(target, 16)
    # The 90 MB do not fit. The server counts each refused set. OnlyTheUploadsThatDoNotFitAreRefused has a tighter
    # bound, since here one segment has pieces of many values.
    client = TextConnection(target.endpoint)
    assert client.get_statistic("store_no_memory") == target.outcome.miss_count <= 50


@pytest.mark.parametrize("total_mib, client_count, seconds", [(64, 7, 0.5), (384, 100, 1.5)])
def test_stalled_writers_whose_values_fit_are_all_stored(fleet, total_mib, client_count, seconds):
    """The values fit the quarter of the tenant that stalled sets keep."""
    target = start_memtide(fleet, total_mib=total_mib, max_buffered="4MiB")
    demanding_clients.run_stalled_writers(target, client_count, seconds)
    assert_no_failure(target, 16)
    assert target.outcome.miss_count == 0


def test_pausing_readers(fleet):
    target = start_memtide(fleet, total_mib=64, max_buffered="4MiB")
    demanding_clients.run_pausing_readers(target, client_count=50, seconds=1.5)
    assert_no_failure(target, 16)
    assert target.outcome.miss_count == 0


def test_greedy_readers_of_borrowed_values(fleet):
    target = start_memtide(fleet, total_mib=128, is_borrower=True, read_timeout="10s", max_buffered="4MiB")
    demanding_clients.run_greedy_readers(target, client_count=50, key_count=20, item_count=150)
    assert_no_failure(target, 32)
    assert TextConnection(target.endpoint).get_statistic("memtide_remote_hits") > 50 * 20 // 2


def test_crowd_of_clients(fleet):
    max_client_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1] // 2
    target = start_memtide(fleet, total_mib=128)
    demanding_clients.run_crowd(target, min(2000 if is_sanitizer_build() else 10_000, max_client_count), seconds=1.5,
                                finished_count=200)
    assert_no_failure(target, 64)
