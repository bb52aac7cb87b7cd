"""Measures the latency and the misses of many borrowers that share the limited network link of one donor.

The limit changes the queues of the loopback interface, so the script enters a network namespace of its own.
"""

import argparse
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from faults.fault_fleet import get_first_endpoint
from faults.history_run import HistoryRun, format_latencies
from faults.network_namespace import parse_arguments_in_namespace
from support.fleet import Fleet, Server, split_address

BORROWER_COUNT = 64
OTHER_LENDER_COUNT = 8
KEY_COUNT = 12_000
VALUE_BYTES = 1000
REQUESTS_PER_SECOND = 1000  # Of each borrower.
QUEUE_SECONDS = 0.1
WINDOW_SECONDS = 15
DONOR_METRICS = ("page_server_reads_total", "page_server_read_bytes_total", "page_server_written_bytes_total")


@dataclass(frozen=True)
class Scenario:
    link_mbit: int  # In each direction.
    donor_mib: int
    other_lender_mib: int = 0
    is_drained: bool = False  # At the start of the last window.


# The borrowers lack about 600 MiB. With all of that at the donor, they read 380 Mbit/s of items from it.
SCENARIOS = {
    "unlimited": Scenario(link_mbit=40_000, donor_mib=320),
    "turnover": Scenario(link_mbit=360, donor_mib=320),
    "item-reads": Scenario(link_mbit=240, donor_mib=1024),
    "other-lenders": Scenario(link_mbit=120, donor_mib=1024, other_lender_mib=40),
    "drain": Scenario(link_mbit=360, donor_mib=1024, other_lender_mib=40, is_drained=True),
}


@contextmanager
def limit_link(server: Server, link_mbit: int) -> Iterator[None]:
    """Gives each direction of the connections to the server's peer port a rate and a tail-drop queue."""
    port = split_address(server.peer_address)[1]
    commands = ["qdisc add dev lo root handle 1: htb"]
    for index, side in enumerate(("sport", "dport"), 1):
        commands += [
            f"class add dev lo parent 1: classid 1:{index} htb rate {link_mbit}mbit burst 64k cburst 64k quantum 1500",
            f"qdisc add dev lo parent 1:{index} bfifo limit {min(int(link_mbit * 125_000 * QUEUE_SECONDS), 2**30)}",
            f"filter add dev lo parent 1: protocol ip u32 match ip {side} {port} 0xffff flowid 1:{index}"]
    subprocess.run(["tc", "-batch", "-"], check=True, text=True, input="\n".join(commands) + "\n")
    try:
        yield
    finally:
        subprocess.run(["tc", "qdisc", "delete", "dev", "lo", "root"], check=True)


def measure_window(label: str, history: HistoryRun, donor: Server) -> None:
    start_time = time.monotonic()
    start_values = [donor.get_metric(name) for name in DONOR_METRICS]
    time.sleep(WINDOW_SECONDS)
    read_rate, read_byte_rate, written_byte_rate = (
        (donor.get_metric(name) - start_value) / WINDOW_SECONDS
        for name, start_value in zip(DONOR_METRICS, start_values))
    window = history.get_window(start_time, start_time + WINDOW_SECONDS)
    print(f"| {label} | {(window.counts['hits'] + window.counts['misses']) / WINDOW_SECONDS:,.0f} "
          f"| {window.counts['misses'] / WINDOW_SECONDS:,.0f} "
          f"| {window.counts['server_memtide_remote_read_failures'] / WINDOW_SECONDS:,.0f} "
          f"| {format_latencies(window.get_latencies_us)} | {donor.get_metric('lent_bytes') / 2**20:.0f} "
          f"| {read_rate:,.0f} | {read_byte_rate / 1e6:.0f} | {written_byte_rate / 1e6:.0f} |", flush=True)


def measure_scenario(fleet: Fleet, name: str) -> None:
    scenario = SCENARIOS[name]

    def add_server(size_mib: int, floor_mib: int) -> Server:
        return fleet.add_server(f"server-{len(fleet.servers)}",
                                {"name": "carts", "size": f"{size_mib}MiB", "floor": f"{floor_mib}MiB"},
                                node={"page_size": "128KiB", "worker_threads": 1})

    borrowers = [add_server(4, 4) for _ in range(BORROWER_COUNT)]
    donor = add_server(scenario.donor_mib + 1, 1)
    for _ in range(OTHER_LENDER_COUNT if scenario.other_lender_mib > 0 else 0):
        add_server(scenario.other_lender_mib + 1, 1)
    fleet.start()
    with limit_link(donor, scenario.link_mbit), HistoryRun(
            *map(get_first_endpoint, borrowers), cache_aside=True, keys=KEY_COUNT, value_bytes=VALUE_BYTES,
            write_percent=1, clients=1, pipeline=16, rate=REQUESTS_PER_SECOND, report_interval="500ms") as history:
        for index in range(4):
            if scenario.is_drained and index == 3:
                donor.run_command("drain", "--no-wait", "--force")
            measure_window(f"{name} | {index * WINDOW_SECONDS} to {(index + 1) * WINDOW_SECONDS} s", history, donor)
    fleet.wait_until_exact()


def measure_congested_lender() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    arguments = parse_arguments_in_namespace(parser, "faults.congested_lender")
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    print("| Scenario | Window | Gets/s | Misses/s | Failed remote reads/s | Get p50 / p99 / p99.9 / max (ms) "
          "| Donor: lent MiB | Reads/s | Sent MB/s | Received MB/s |")
    for name in arguments.scenarios:
        with tempfile.TemporaryDirectory() as directory, Fleet(Path(directory), prints_logs=False) as fleet:
            measure_scenario(fleet, name)


if __name__ == "__main__":
    measure_congested_lender()
