"""Measures a borrower's latency and misses while a lender, or the borrower itself, is slow part of the time.

The fault `loss` changes the firewall, so the script enters a network namespace of its own.
"""

import argparse
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, redirect_stdout
from pathlib import Path

from faults.fault_fleet import find_busiest_lender, get_first_endpoint
from faults.history_run import HistoryRun, format_latencies
from faults.network_namespace import parse_arguments_in_namespace
from support.fleet import Fleet, Server, split_address

KEY_COUNT = 60_000
LENDER_COUNT = 8
# Seconds from the fault.
WINDOWS = {"before": (-3, 0), "first 5 s": (0, 5), "5 s to 15 s": (5, 15)}


@contextmanager
def pause_repeatedly(server: Server, pause_seconds: float, run_seconds: float) -> Iterator[None]:
    is_healed = threading.Event()

    def alternate_signals() -> None:
        while not is_healed.wait(run_seconds):
            server.send_signal(signal.SIGSTOP)
            time.sleep(pause_seconds)
            server.send_signal(signal.SIGCONT)

    thread = threading.Thread(target=alternate_signals)
    thread.start()
    try:
        yield
    finally:
        is_healed.set()
        thread.join()


@contextmanager
def drop_packets(servers: list[Server], percent: int) -> Iterator[None]:
    ports = ", ".join(str(split_address(server.peer_address)[1]) for server in servers)
    rules = "".join(f"th {side} {{ {ports} }} numgen random mod 100 <= {percent - 1} drop\n"
                    for side in ("sport", "dport"))
    subprocess.run(["nft", "-f", "-"], check=True, text=True,
                   input=f"table ip loss {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "ip", "loss"], check=True)


def inject_fault(fault: str, borrower: Server, lenders: list[Server]) -> AbstractContextManager[None]:
    if fault == "loss":
        return drop_packets(lenders, 2)
    if fault == "slow-borrower":
        return pause_repeatedly(borrower, 0.07, 0.05)
    pause_seconds, run_seconds = {"short-pauses": (0.03, 0.02), "long-pauses": (0.1, 0.07), "stop": (15, 0)}[fault]
    return pause_repeatedly(find_busiest_lender(lenders), pause_seconds, run_seconds)


def measure_fault(directory: Path, fault: str, lender_mib: int) -> None:
    node = {"page_size": "128KiB", "worker_threads": 1}
    with redirect_stdout(None), Fleet(directory) as fleet:  # Fleet prints the logs of its servers.
        borrower = fleet.add_server("borrower", {"name": "carts", "size": "16MiB", "floor": "16MiB"}, node=node)
        tenant = {"name": "idle", "size": f"{lender_mib + 1}MiB", "floor": "1MiB"}
        lenders = [fleet.add_server(f"lender-{index}", dict(tenant), node=node) for index in range(LENDER_COUNT)]
        fleet.start()
        with HistoryRun(get_first_endpoint(borrower), cache_aside=True, preload=True, keys=KEY_COUNT, value_bytes=1000,
                        write_percent=1, clients=2, rate=10_000) as history:
            history.wait_for_count("hits", KEY_COUNT)
            time.sleep(-WINDOWS["before"][0])
            fault_time = time.monotonic()
            with inject_fault(fault, borrower, lenders):
                time.sleep(max(end for _, end in WINDOWS.values()))
    for name, (start, end) in WINDOWS.items():
        window = history.get_window(fault_time + start, fault_time + end)
        print(f"| {fault} | {name} | {window.counts['misses'] / (end - start):,.0f} "
              f"| {format_latencies(window.get_latencies_us)} |", flush=True)


def measure_slow_lender() -> None:
    faults = ["loss", "short-pauses", "long-pauses", "stop", "slow-borrower"]
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--faults", nargs="+", choices=faults, default=faults)
    parser.add_argument("--lender-mib", type=int, default=12, help="idle memory of each lender; below 7 it runs out")
    arguments = parse_arguments_in_namespace(parser, "faults.slow_lender")
    print("| Fault | Window | Misses/s | Get p50 / p99 / p99.9 / max (ms) |")
    for fault in arguments.faults:
        with tempfile.TemporaryDirectory() as directory:
            measure_fault(Path(directory), fault, arguments.lender_mib)


if __name__ == "__main__":
    measure_slow_lender()
