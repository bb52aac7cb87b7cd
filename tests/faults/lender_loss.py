"""Measures a borrower's latency and hits while one of its lenders crashes or is silently partitioned."""

import argparse
import tempfile
import time
from pathlib import Path

from faults import injections
from faults.fault_fleet import FaultFleet, count_leased_pages, find_busiest_lender, get_first_endpoint
from faults.history_run import HistoryRun, format_latencies

PAGE_BYTES = 1024 * 1024
LENDER_COUNT = 4
KEY_COUNT = 300_000
# Seconds from the fault. The lease expires after 7 to 8 s.
WINDOWS = {"before": (-3, 0), "first 0.5 s": (0, 0.5), "0.5 s to 5 s": (0.5, 5), "5 s to 10 s": (5, 10)}


def print_windows(history: HistoryRun, fault_time: float) -> None:
    print("| Window | Requests/s | Hit ratio | Remote hits/s | Get p50 / p99 / p99.9 / max (ms) | Set and delete |")
    for name, (start, end) in WINDOWS.items():
        window = history.get_window(fault_time + start, fault_time + end)
        print(f"| {name} | {window.counts['operations'] / (end - start):,.0f} | {window.get_hit_ratio():.1%} "
              f"| {window.counts['server_memtide_remote_hits'] / (end - start):,.0f} "
              f"| {format_latencies(window.get_latencies_us)} | {format_latencies(window.update_latencies_us)} |")


def measure_fault(directory: Path, inject: injections.Injection, rate: float) -> None:
    with FaultFleet(directory, PAGE_BYTES) as fleet:
        borrower = fleet.add_proxied_server(fleet.make_tenant("carts", 64, 64), worker_threads=4)
        lenders = [fleet.add_proxied_server(fleet.make_tenant("idle", 144, 16)) for _ in range(LENDER_COUNT)]
        fleet.start()
        with HistoryRun(get_first_endpoint(borrower), cache_aside=True, preload=True, keys=KEY_COUNT, value_bytes=1000,
                        write_percent=5, clients=8, rate=rate, report_interval="50ms") as history:
            history.wait_for_count("hits", 5 * KEY_COUNT)
            time.sleep(-WINDOWS["before"][0])
            lender = find_busiest_lender(lenders)
            print(f"\n{inject.__name__} at a lender of {count_leased_pages(lender, borrower)} "
                  f"of {borrower.get_tenant_status('carts')['remote_pages']} remote pages")
            fault_time = time.monotonic()
            with inject(fleet, lender):
                time.sleep(max(end for _, end in WINDOWS.values()))
            recovery_seconds = fleet.measure_recovery()
    print_windows(history, fault_time)
    print(f"Ownership exact {recovery_seconds:.2f} s after healing")


def measure_lender_loss() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=float, default=0, help="open-loop requests per second (default: saturate)")
    arguments = parser.parse_args()
    for inject in (injections.kill_server, injections.block_both_ways):
        with tempfile.TemporaryDirectory() as directory:
            measure_fault(Path(directory), inject, arguments.rate)


if __name__ == "__main__":
    measure_lender_loss()
