"""Measures how many hits borrowers lose when a lender takes its pages back.

The load is cache-aside and uniform over keys that all fit in memory, so each lost item causes exactly one miss
and each item earns the same hits. The share of the hits that is kept is the share of the items that is kept.
"""

import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field

from faults.history_run import HistoryRun
from support.fleet import Server
from support.processes import wait_until


@dataclass
class Retention:
    remote_items_per_page: float = 0
    extra_misses: int = 0
    # The borrowers' own counts, which explain extra_misses.
    misses_by_cause: Counter[str] = field(default_factory=Counter)
    removals_by_cause: Counter[str] = field(default_factory=Counter)

    def get_kept_share(self, recalled_pages: int) -> float:
        return 1 - self.extra_misses / (recalled_pages * self.remote_items_per_page)


def wait_until_no_misses(history: HistoryRun, key_count: int) -> float:
    """Waits for `key_count` gets of which at most 0.1% miss. Returns the share of their hits that was remote."""
    def measure_quiet_window() -> list[float]:
        start_time = time.monotonic()
        history.wait_for_count("hits", key_count)
        # The servers' counts come from another thread, so a short window can have none of them.
        wait_until(lambda: history.get_window(start_time).count_server_hits() >= key_count, "the servers' counts")
        window = history.get_window(start_time)
        return [window.get_remote_share()] if window.counts["misses"] <= key_count / 1000 else []

    return wait_until(measure_quiet_window, "the misses to end")[0]


def count_by_cause(borrowers: list[Server], metric: str) -> Counter[str]:
    return sum((server.get_counts_by_cause(metric, server.config["tenant"][0]["name"]) for server in borrowers),
               Counter())


@contextmanager
def measure_retention(history: HistoryRun, key_count: int, borrowers: list[Server]) -> Iterator[Retention]:
    """`history` reads `key_count` keys in all, from the first tenant of each server in `borrowers`."""
    remote_share = wait_until_no_misses(history, key_count)
    remote_pages = sum(server.get_status()["tenants"][0]["remote_pages"] for server in borrowers)
    retention = Retention(remote_items_per_page=key_count * remote_share / remote_pages)
    metrics = ("tenant_misses_by_cause_total", "tenant_removed_items_total")
    initial_counts = {metric: count_by_cause(borrowers, metric) for metric in metrics}
    start_time = time.monotonic()
    yield retention
    wait_until_no_misses(history, key_count)
    retention.misses_by_cause, retention.removals_by_cause = (
        count_by_cause(borrowers, metric) - initial_counts[metric] for metric in metrics)
    retention.extra_misses = history.get_window(start_time).counts["misses"]
