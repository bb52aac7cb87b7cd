"""Runs the project's programs, and waits for conditions."""

import functools
import os
import re
import subprocess
import time
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any, Callable, TypeVar

T = TypeVar("T")

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BINARY_DIRECTORY = Path(os.environ.get("MEMTIDE_BINARY_DIRECTORY", SOURCE_DIRECTORY / "build/bin")).resolve()
MEMTIDE = BINARY_DIRECTORY / "memtide"

SANITIZER_REPORT = re.compile(r"(ERROR|WARNING|FATAL|SUMMARY): \w+Sanitizer|: runtime error: ")

# The parent-death signal follows the thread that started a process, so one long-lived thread starts them all.
_starter_thread = ThreadPoolExecutor(max_workers=1)
_started_processes: weakref.WeakSet[subprocess.Popen] = weakref.WeakSet()


def start_process(*arguments: object, **popen_options: Any) -> subprocess.Popen:
    """Starts a process that the kernel kills if the test run dies."""
    command = ["setpriv", "--pdeathsig", "KILL", *map(str, arguments)]
    process = _starter_thread.submit(subprocess.Popen, command, **popen_options).result()
    _started_processes.add(process)
    return process


def measure_cpu_slowdown() -> float:
    """Returns how long the threads of the running start_process children have been runnable, for each CPU second.

    It is 1 on an idle machine, and without the kernel's statistics.
    """
    running_ns = waiting_ns = 0
    for process in list(_started_processes):
        if process.returncode is not None:
            continue
        with suppress(OSError):  # The process or a thread has exited.
            for path in Path(f"/proc/{process.pid}/task").glob("*/schedstat"):
                fields = path.read_bytes().split()
                running_ns += int(fields[0])
                waiting_ns += int(fields[1])
    return 1 + waiting_ns / max(1, running_ns)


def get_memory_bytes(process_id: int, field: str) -> int:
    """`field` is one of /proc/PID/status."""
    lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field}:")) * 1024


@functools.cache
def get_sanitizer() -> str | None:
    """Returns "asan" or "tsan" if `memtide` was built with AddressSanitizer or ThreadSanitizer."""
    match = re.search(rb"__([at]san)_init", MEMTIDE.read_bytes()) if MEMTIDE.exists() else None
    return None if match is None else match[1].decode()


def is_sanitizer_build() -> bool:
    return get_sanitizer() is not None


def scale_timeout(seconds: int) -> int:
    """A sanitizer makes the servers 5 to 20 times slower. The other build still has to meet `seconds`."""
    return 3 * seconds if is_sanitizer_build() else seconds


def assert_no_sanitizer_report(output: str) -> None:
    report = SANITIZER_REPORT.search(output)
    assert report is None, f"sanitizer report:\n{output[max(0, report.start() - 200):][:12000]}"


def run_memtide(*arguments: object, expected_code: int | None = 0) -> subprocess.CompletedProcess[str]:
    """Runs `memtide` to completion. Asserts its exit code unless `expected_code` is None."""
    result = subprocess.run([MEMTIDE, *map(str, arguments)], capture_output=True, text=True, timeout=300)
    assert_no_sanitizer_report(result.stderr)
    assert expected_code in (None, result.returncode), (
        f"memtide {arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result


def wait_until(predicate: Callable[[], T | None], description: str = "the condition",
               timeout: float | None = None) -> T:
    """Returns the first true result of `predicate`, or fails after `timeout` seconds, by default scale_timeout(60).

    In a sanitizer build, the default omits the share of the time in which the test's processes wait for a CPU.
    """
    omits_cpu_waits = timeout is None and is_sanitizer_build()
    if timeout is None:
        timeout = scale_timeout(60)
    start_time = time.monotonic()
    while not (result := predicate()):
        if (seconds := time.monotonic() - start_time) >= timeout:
            slowdown = measure_cpu_slowdown()
            assert omits_cpu_waits and seconds < timeout * slowdown, (
                f"timed out after {seconds:.0f} s waiting for {description}, at a CPU slowdown of {slowdown:.1f}")
        time.sleep(0.05)
    return result
