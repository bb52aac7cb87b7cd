"""Measures on one machine what replicas save when lenders fail, are slow or recall their pages."""

import argparse
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from faults import injections
from faults.fault_fleet import FaultFleet, find_busiest_lender
from faults.history_run import HistoryRun, format_latencies
from replicas.measurements import TENANT, count_lost_items, get_worst_miss_share, start_reads, wait_until_replicated
from support.fleet import Fleet, Server, make_tenant
from support.processes import wait_until

MIB = 1024 * 1024
LENDER_COUNT = 8
LENDERS_PER_RACK = 2
KEY_COUNT = 250_000  # Three quarters of them are remote.
VALUE_BYTES = 1000
FAULTS: dict[str, injections.Injection] = {
    "crash": injections.kill_server, "freeze": injections.pause_server, "cut": injections.block_both_ways}


def get_cpu_seconds(servers: list[Server]) -> float:
    schedules = [path.read_text() for server in servers if server.process
                 for path in Path(f"/proc/{server.process.pid}/task").glob("*/schedstat")]
    return sum(int(schedule.split()[0]) for schedule in schedules) / 1e9


@contextmanager
def run_fleet(arguments: argparse.Namespace) -> Iterator[tuple[FaultFleet, HistoryRun]]:
    """The first server is the borrower. Yields once all keys are loaded, and copied if replicas are on."""
    with tempfile.TemporaryDirectory() as directory, FaultFleet(Path(directory), MIB) as fleet:
        borrower = fleet.add_proxied_server(fleet.make_tenant(TENANT, 64, 64) | {"replicas": arguments.replicas},
                                            worker_threads=4)
        for index in range(LENDER_COUNT):
            fleet.add_proxied_server(fleet.make_tenant("idle", 144, 16), rack=f"rack-{index // LENDERS_PER_RACK}")
        fleet.start()
        borrower.run_command("reserve", TENANT, "352MiB", "--for", "1h")
        with start_reads(borrower, KEY_COUNT, VALUE_BYTES, rate=arguments.rate, pipeline=16,
                         write_percent=arguments.write_percent) as history:
            history.wait_for_count("hits", 1)
            if arguments.replicas == "auto":
                wait_until_replicated(borrower, min_share=0.999)
            time.sleep(3)
            yield fleet, history


def measure_losses(arguments: argparse.Namespace) -> None:
    print("| Fault | Gets/s | Misses before | Misses, worst second | Items lost | Get p50 / p99 / p99.9 / max (ms) |")
    for name in arguments.faults:
        with run_fleet(arguments) as (fleet, history), ExitStack() as stack:
            borrower, busiest = fleet.servers[0], find_busiest_lender(fleet.servers[1:])
            victims = [server for server in fleet.servers[1:] if server is busiest or
                       (arguments.rack and server.config["node"]["rack"] == busiest.config["node"]["rack"])]
            lost_count, fault_time = count_lost_items(borrower), time.monotonic()
            for victim in victims:
                stack.enter_context(FAULTS[name](fleet, victim))
            time.sleep(12)  # The leases expire after 8 s.
            before, after = history.get_window(fault_time - 2, fault_time), history.get_window(fault_time)
            print(f"| {name} of {len(victims)} | {after.counts['hits'] / 12:,.0f} | {1 - before.get_hit_ratio():.3%} "
                  f"| {get_worst_miss_share(history, fault_time):.3%} "
                  f"| {(count_lost_items(borrower) - lost_count) / KEY_COUNT:.3%} "
                  f"| {format_latencies(after.get_latencies_us)} |", flush=True)


def measure_slow_lender(arguments: argparse.Namespace) -> None:
    print("| Delay (ms) | Hit ratio | Get p50 / p99 / p99.9 / max (ms) | Hedged reads | CPU seconds |")
    with run_fleet(arguments) as (fleet, history):
        for delay_ms in (0, 20) * 3:
            links = fleet.get_links_from(find_busiest_lender(fleet.servers[1:]))
            hedge_count, cpu_seconds = fleet.servers[0].get_metric("hedged_reads_total"), get_cpu_seconds(fleet.servers)
            start_time = time.monotonic()
            with fleet.proxy.inject_fault(links, delay_ms=delay_ms):
                time.sleep(4)
            window = history.get_window(start_time)
            hedge_count = fleet.servers[0].get_metric("hedged_reads_total") - hedge_count
            print(f"| {delay_ms} | {window.get_hit_ratio():.3%} | {format_latencies(window.get_latencies_us)} "
                  f"| {hedge_count / window.counts['server_memtide_remote_hits']:.2%} "
                  f"| {get_cpu_seconds(fleet.servers) - cpu_seconds:.2f} |", flush=True)


def measure_recall(arguments: argparse.Namespace) -> None:
    """One lender has all first copies, and the other all replicas."""
    value_bytes = 8000
    remote_mib = arguments.gibibytes * 1024
    local_mib = max(1024, remote_mib // 10)
    key_count = remote_mib * MIB // (value_bytes + 100)
    with tempfile.TemporaryDirectory() as directory, Fleet(Path(directory), prints_logs=False) as fleet:
        def add_lender(name: str, size_mib: int) -> Server:
            return fleet.add_server(name, make_tenant("idle", f"{size_mib}MiB", floor="16MiB"))

        tenant = make_tenant(TENANT, f"{local_mib}MiB", compression="off", replicas=arguments.replicas)
        borrower = fleet.add_server("borrower", tenant, node={"worker_threads": 4})
        first = add_lender("first", remote_mib + 64)
        fleet.start()
        borrower.run_command("reserve", TENANT, f"{local_mib + remote_mib}MiB", "--for", "1h")
        with start_reads(borrower, key_count, value_bytes, rate=arguments.rate, pipeline=16) as history:
            wait_until(lambda: history.get_window().counts["hits"], "the end of the load", 600)
            second, start_time = add_lender("second", remote_mib * 7 // 5), time.monotonic()  # It offers 3/4.
            fleet.start()
            if arguments.replicas == "auto":
                wait_until_replicated(borrower, timeout=600)
                print(f"Replicated in {time.monotonic() - start_time:.1f} s")
            page_count, lost_count = first.get_status()["lent_pages"], count_lost_items(borrower)
            start_time = time.monotonic()
            first.run_command("drain", "--force", "--notice", arguments.notice)
            wait_until(lambda: first.get_status()["lent_pages"] == 0, "the end of the recall", 600)
            seconds = time.monotonic() - start_time
            time.sleep(5)
            window = history.get_window(start_time)
            print(f"Recalled {page_count:,} MiB in {seconds:.2f} s; {second.get_status()['lent_pages']:,} MiB are at "
                  f"the other lender; {window.counts['misses']:,} misses, {window.counts['hits']:,} hits, "
                  f"{count_lost_items(borrower) - lost_count:,} lost items; "
                  f"get p50 / p99 / p99.9 / max {format_latencies(window.get_latencies_us)} ms")


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--replicas", choices=["auto", "off"], default="auto", help="the borrower's setting")
    parser.add_argument("--rate", type=float, default=50_000, help="requests per second; 0 saturates")
    parser.add_argument("--write-percent", type=int, default=0, help="sets and deletes, except during a recall")
    commands = parser.add_subparsers(required=True)
    loss = commands.add_parser("loss", help="one lender of eight fails")
    loss.add_argument("--faults", nargs="+", choices=list(FAULTS), default=list(FAULTS))
    loss.add_argument("--rack", action="store_true", help="the other lender of its rack fails too")
    loss.set_defaults(measure=measure_losses)
    commands.add_parser("slow", help="one lender of eight is slowed by 20 ms").set_defaults(measure=measure_slow_lender)
    recall = commands.add_parser("recall", help="a lender drains; needs 2.5 times the size in memory")
    recall.add_argument("--gibibytes", type=int, default=20)
    recall.add_argument("--notice", default="60s")
    recall.set_defaults(measure=measure_recall)
    arguments = parser.parse_args()
    arguments.measure(arguments)


if __name__ == "__main__":
    run_benchmark()
