"""Runs memtide-history in the background, and summarizes its output over windows of time.monotonic()."""

import json
import math
import signal
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any

from support.processes import (BINARY_DIRECTORY, is_sanitizer_build, measure_cpu_slowdown, scale_timeout, start_process,
                               wait_until)

MAX_CPU_SLOWDOWN = 5  # So a missing reply is reported before pytest's timeout.


@dataclass
class Window:
    counts: Counter[str] = field(default_factory=Counter)
    get_latencies_us: Counter[int] = field(default_factory=Counter)
    update_latencies_us: Counter[int] = field(default_factory=Counter)

    def get_hit_ratio(self) -> float:
        return self.counts["hits"] / max(1, self.counts["hits"] + self.counts["misses"])

    def count_server_hits(self) -> int:
        """The hits of get, gets, gat, gats and touch, by the servers' statistics."""
        return self.counts["server_get_hits"] + self.counts["server_touch_hits"]

    def get_remote_share(self) -> float:
        """The share of the servers' hits that they read from a lender."""
        return self.counts["server_memtide_remote_hits"] / max(1, self.count_server_hits())


def format_latencies(histogram: Counter[int]) -> str:
    """Returns p50, p99, p99.9 and the maximum in milliseconds."""
    return " / ".join(f"{get_percentile(histogram, percentile) / 1000:.2f}" for percentile in (50, 99, 99.9, 100))


def get_percentile(histogram: Counter[int], percentile: float) -> int:
    remaining_count = histogram.total() * percentile / 100
    for bound in sorted(histogram):
        remaining_count -= histogram[bound]
        if remaining_count <= 0:
            return bound
    return 0


def choose_reply_timeout_seconds() -> int:
    """With a sanitizer, it omits the share of the time in which the running servers have waited for a CPU."""
    slowdown = min(measure_cpu_slowdown(), MAX_CPU_SLOWDOWN) if is_sanitizer_build() else 1
    return round(scale_timeout(30) * slowdown)


class HistoryRun:
    """A context manager. On exit it raises AssertionError after an illegal history, a timeout, or a server error."""

    def __init__(self, *endpoints: str, **options: object) -> None:
        """`options` are those of memtide-history, with underscores. True stands for a flag."""
        arguments = list(endpoints)
        defaults = {"duration": "2h", "report_interval": "100ms", "reply_timeout": f"{choose_reply_timeout_seconds()}s"}
        for name, value in (defaults | options).items():
            arguments += ["--" + name.replace("_", "-")] + ([] if value is True else [str(value)])
        self._process = start_process(BINARY_DIRECTORY / "memtide-history", *arguments,
                                      stdout=subprocess.PIPE, text=True)
        self._intervals: list[dict[str, Any]] = []
        self._violations: list[str] = []
        self._reader = threading.Thread(target=self._read_output)
        self._reader.start()

    def __enter__(self) -> "HistoryRun":
        return self

    def __exit__(self, *exception: object) -> None:
        self._process.terminate()
        exit_code = self._process.wait()
        self._reader.join()
        assert not self._violations, "\n".join(self._violations)
        if exception[0] is None:
            assert exit_code == 0, f"memtide-history exited with code {exit_code}"
            counts = self.get_window().counts
            assert counts["server_errors"] == 0, f"{counts['server_errors']} requests were answered with SERVER_ERROR"
            assert counts["reply_timeouts"] == 0, f"{counts['reply_timeouts']} batches got no reply within the timeout"

    @contextmanager
    def pause_clients(self) -> Iterator[None]:
        """Gives the servers spare CPU, which replication needs."""
        self._process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            self._process.send_signal(signal.SIGCONT)

    def get_window(self, start_time: float = 0, end_time: float = math.inf) -> Window:
        """Sums the intervals that end after `start_time` and no later than `end_time`."""
        window = Window()
        for interval in list(self._intervals):
            if start_time < interval["time"] <= end_time:
                window.counts.update(interval["counts"])
                window.get_latencies_us.update(dict(interval["get_latencies_us"]))
                window.update_latencies_us.update(dict(interval["update_latencies_us"]))
        return window

    def wait_for_count(self, name: str, increase: int) -> None:
        """Waits until the count `name` has grown by `increase` since this call."""
        start_time = time.monotonic()
        wait_until(lambda: self.get_window(start_time).counts[name] >= increase, f"{increase} more {name}")

    def wait_for_hits(self, hit_count: int, hits_per_timeout: int) -> None:
        """Each `hits_per_timeout` hits have their own timeout, so a larger count needs no higher hit rate."""
        for remaining_count in range(hit_count, 0, -hits_per_timeout):
            self.wait_for_count("hits", min(remaining_count, hits_per_timeout))

    def _read_output(self) -> None:
        assert self._process.stdout
        with self._process.stdout as output:
            for record in map(json.loads, output):
                if "totals" in record:
                    self._violations = record["violations"]
                else:
                    self._intervals.append(record)
