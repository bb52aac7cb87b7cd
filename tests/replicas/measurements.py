"""What the tests and benchmarks of replicas observe at a borrower, whose tenant is TENANT."""

import math
import time

from faults.fault_fleet import get_first_endpoint
from faults.history_run import HistoryRun
from support.fleet import Server
from support.processes import wait_until

TENANT = "carts"


def start_reads(borrower: Server, key_count: int, value_bytes: int, **options: object) -> HistoryRun:
    """Loads all keys, and then reads them uniformly. Without writes, each lost item causes exactly one miss."""
    defaults = {"clients": 4, "write_percent": 0}
    return HistoryRun(get_first_endpoint(borrower), cache_aside=True, preload=True, keys=key_count,
                      value_bytes=value_bytes, **(defaults | options))


def wait_until_replicated(borrower: Server, min_share: float = 1, timeout: float | None = None) -> None:
    def is_replicated() -> bool:
        tenant = borrower.get_tenant_status(TENANT)
        return bool(tenant["replica_pages"] > 0 and tenant["rack_survival_share"] >= min_share)

    wait_until(is_replicated, f"a rack_survival_share of {min_share}", timeout)


def count_lost_items(borrower: Server) -> int:
    removals = borrower.get_counts_by_cause("tenant_removed_items_total", TENANT)
    return removals["lender_lost"] + removals["recalled"] + removals["corrupted"] + removals["evicted"]


def get_worst_miss_share(history: HistoryRun, start_time: float) -> float:
    """Of the whole seconds since `start_time`."""
    windows = [history.get_window(start_time + second, start_time + second + 1)
               for second in range(math.floor(time.monotonic() - start_time))]
    return max(1 - window.get_hit_ratio() for window in windows)
