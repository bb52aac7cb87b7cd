"""Measures how many hits borrowers lose when a lender takes its pages back.

The load is cache-aside and uniform over keys that all fit in memory, so each lost item causes exactly one miss
and each item earns the same hits. The share of the hits that is kept is the share of the items that is kept.
"""

import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from faults.history_run import HistoryRun
from support.fleet import Server
from support.processes import wait_until


@dataclass
class Retention:
    remote_items_per_page: float = 0
    extra_misses: int = 0

    def get_kept_share(self, recalled_pages: int) -> float:
        return 1 - self.extra_misses / (recalled_pages * self.remote_items_per_page)


def wait_until_no_misses(history: HistoryRun, key_count: int) -> float:
    """Waits for `key_count` gets of which at most 0.1% miss. Returns the share of their hits that was remote."""
    def measure_quiet_window() -> list[float]:
        start_time = time.monotonic()
        history.wait_for_count("hits", key_count)
        window = history.get_window(start_time)
        return [window.get_remote_share()] if window.counts["misses"] <= key_count / 1000 else []

    return wait_until(measure_quiet_window, "the misses to end")[0]


@contextmanager
def measure_retention(history: HistoryRun, key_count: int, borrowers: list[Server]) -> Iterator[Retention]:
    """`history` reads `key_count` keys in all, from the first tenant of each server in `borrowers`."""
    remote_share = wait_until_no_misses(history, key_count)
    remote_pages = sum(server.get_status()["tenants"][0]["remote_pages"] for server in borrowers)
    retention = Retention(remote_items_per_page=key_count * remote_share / remote_pages)
    start_time = time.monotonic()
    yield retention
    wait_until_no_misses(history, key_count)
    retention.extra_misses = history.get_window(start_time).counts["misses"]
