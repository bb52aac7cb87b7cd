"""Measures `memtide upgrade`. Run it with PYTHONPATH=tests, after `make test`.

pause    Upgrades a full server that lends and borrows, under checked load.
rolling  Compares a workload's database reads with and without an upgrade of every server.
"""

import argparse
import json
import random
import socket
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from faults.history_run import HistoryRun, get_percentile
from faults.ledger_checks import get_borrowed_pages
from filled_tenant import borrow_and_fill, count_misses
from support.fleet import Fleet, Server, Table, make_tenant
from support.processes import BINARY_DIRECTORY, run_memtide
from support.programs import upgrade_server


def watch_misses(server: Server, indexes: list[int], stop: threading.Event, miss_times: list[float]) -> None:
    client = server.connect("shop")
    while not stop.wait(0.001):
        keys = [f"k{index}" for index in random.sample(indexes, 4)]
        start_time = time.monotonic()
        if len(client.get_many(keys)) < len(keys):
            miss_times += [start_time, time.monotonic()]


def measure_upgrade(server: Server, borrower: Server, borrower_indexes: list[int], history: HistoryRun) -> Table:
    stop, miss_times = threading.Event(), list[float]()
    watcher = threading.Thread(target=watch_misses, args=(borrower, borrower_indexes, stop, miss_times))
    watcher.start()
    time.sleep(1)
    start_time = time.monotonic()
    result = upgrade_server(server)
    time.sleep(2)
    stop.set()
    watcher.join()
    window = history.get_window(start_time)
    return {"pause_ms": round(1000 * result["pause_seconds"]), "connections": result["connection_count"],
            "max_latency_ms": get_percentile(window.get_latencies_us + window.update_latencies_us, 100) // 1000,
            "borrower_miss_ms": round(1000 * (miss_times[-1] - miss_times[0])) if miss_times else 0,
            "lost_replies": window.counts["lost_replies"]}


def measure_pause(fleet: Fleet, arguments: argparse.Namespace) -> None:
    """Of the server's memory, 7/8 hold its own items, and 1/12 is lent. It borrows as much as it lends."""
    size_mib, value_bytes = arguments.gib * 1024, arguments.value_bytes
    own_mib, lent_mib = size_mib * 7 // 8, size_mib // 12

    def make_shop(mib: int) -> Table:
        return make_tenant("shop", f"{mib}MiB", floor=f"{mib}MiB", max_remote=f"{lent_mib}MiB", compression="off")

    def make_archive(mib: int) -> Table:
        return make_tenant("archive", f"{mib}MiB", floor=f"{mib - lent_mib}MiB")

    borrower = fleet.add_server("borrower", make_shop(lent_mib // 4))
    server = fleet.add_server("upgraded", make_shop(own_mib), make_archive(size_mib - own_mib),
                              node={"worker_threads": 4})
    fleet.start()
    samples = {borrower: borrow_and_fill(borrower, lent_mib // 4, lent_mib, value_bytes)}
    fleet.add_server("lender", make_archive(lent_mib + 64))
    fleet.start()
    samples[server] = borrow_and_fill(server, own_mib, lent_mib, value_bytes)
    idle_connections = [socket.create_connection(server.get_endpoint("shop")) for _ in range(arguments.connections)]
    miss_counts = [count_misses(home, indexes, value_bytes) for home, indexes in samples.items()]
    leases = [get_borrowed_pages(home.get_ledger()) for home in samples]
    print(json.dumps({"items": [home.get_tenant_status("shop")["item_count"] for home in samples],
                      "leased_pages": list(map(len, leases)), "sampled_misses": miss_counts}), flush=True)
    with HistoryRun(server.get_tenant_config("shop")["listen"], keys=20_000, clients=16, rate=arguments.rate,
                    no_ttls=True, no_losses=True, filler_percent=0) as history:
        for _ in range(arguments.repeats):
            print(json.dumps(measure_upgrade(server, borrower, samples[borrower], history)), flush=True)
    for connection in idle_connections:
        connection.sendall(b"mn\r\n")
        assert connection.recv(100) == b"MN\r\n"
    print(json.dumps({
        "sampled_misses": [count_misses(home, indexes, value_bytes) for home, indexes in samples.items()],
        "has_same_leases": [get_borrowed_pages(home.get_ledger()) for home in samples] == leases}))


def count_database_reads(arguments: argparse.Namespace, directory: Path, upgrades: bool) -> Table:
    bench = subprocess.Popen([BINARY_DIRECTORY / "memtide-bench", "run", arguments.workload, "--systems", "fleet",
                              "--output-directory", directory], stdout=subprocess.DEVNULL)
    pauses = []
    if upgrades:
        time.sleep(arguments.delay)
        output = run_memtide("upgrade", "--fleet", "--json", "--config", next(directory.rglob("*.toml"))).stdout
        pauses = [round(1000 * result["pause_seconds"]) for result in json.loads(output)["upgraded"]]
    assert bench.wait() == 0
    summary = json.loads(next(directory.glob("*.json")).read_text())["summary"]["fleet"]
    return {"pauses_ms": pauses} | {key: summary[key] for key in ("database_reads", "failed_gets", "wrong_values")}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--repeats", type=int, default=3)
    commands = parser.add_subparsers(dest="command", required=True)
    pause = commands.add_parser("pause")
    pause.add_argument("--gib", type=int, default=32)
    pause.add_argument("--value-bytes", type=int, default=1000)
    pause.add_argument("--connections", type=int, default=1000, help="Idle ones, beside the load's 16")
    pause.add_argument("--rate", type=int, default=50_000, help="Requests per second")
    rolling = commands.add_parser("rolling")
    rolling.add_argument("workload", type=Path)
    rolling.add_argument("--delay", type=float, default=15, help="Seconds from the start to the upgrade")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        if arguments.command == "pause":
            with Fleet(Path(directory), prints_logs=False) as fleet:
                measure_pause(fleet, arguments)
            return
        for index in range(2 * arguments.repeats):
            print(json.dumps(count_database_reads(arguments, Path(directory, str(index)), index % 2 == 1)), flush=True)


if __name__ == "__main__":
    main()
