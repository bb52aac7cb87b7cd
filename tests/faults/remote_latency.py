"""Measures what borrowed memory adds to a tenant's tail latency, in each phase of a sale and under faults.

The same application runs at the same time against a trading tenant, a tenant without trading, memcached, and a server
that stores nothing. The floor is the latency without trading plus that of this bare round trip. A shaped link is a
veth pair with `tc tbf` in each direction, so the script enters a network namespace of its own.
"""

import argparse
import json
import signal
import subprocess
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from faults.history_run import get_percentile
from faults.network_namespace import parse_arguments_in_namespace
from faults.slow_lender import drop_packets
from support.fleet import Fleet, Server, is_listening, make_tenant, split_address
from support.processes import BINARY_DIRECTORY, start_process, wait_until

BENCH = BINARY_DIRECTORY / "memtide-bench"
GETS_PER_SECOND = 12_000
VALUE_BYTES = 4000
TENANT_MIB = 64  # The keys in use have 229 MiB.
COLUMNS = ("Scenario", "Phase", "p99", "Floor", "p99.9", "Floor", "Max", "p99 without trading",
           "Database reads / without trading", "Failed remote reads", "Transfer bytes per hit byte",
           "Application p99 / memcached's", "Neighbor p99: borrower, lender / without trading")


@dataclass(frozen=True)
class Scenario:
    lender_count: int
    phases: tuple[str, ...]
    lendable_mib: int = 256  # Of all lenders. Half of it is full within the second phase.
    lender_mbit: int | None = None  # Of the first lender.
    borrower_mbit: int | None = None  # Shared with its clients.


SALE = ("start", "fill", "turnover")
SCENARIOS = {
    "loopback": Scenario(3, (*SALE, "drain", "refill", "recall", "refill", "pause", "cut", "crash")),
    "scarce": Scenario(3, SALE, lendable_mib=128),
    "shaped": Scenario(1, (*SALE, "pause", "cut", "drain"), lendable_mib=128, lender_mbit=400),
    "full-lender": Scenario(1, SALE, lender_mbit=120),
    "full-borrower": Scenario(3, SALE, borrower_mbit=360),
}
PHASE_SECONDS = {"start": 5, "fill": 15, "turnover": 15, "drain": 8, "refill": 6, "recall": 4, "pause": 2, "cut": 2,
                 "crash": 2}


@dataclass(frozen=True)
class Host:
    address: str = "10.9.0.1"
    command_prefix: list[str] = field(default_factory=list)


class Client:
    """Collects the reports of memtide-bench latency."""

    def __init__(self, process: subprocess.Popen) -> None:
        self.process = process
        self._lines: list[str] = []
        threading.Thread(target=self._lines.extend, args=[process.stdout], daemon=True).start()

    def sum_reports(self, start_time: float, end_time: float) -> dict[str, Counter[Any]]:
        reports = [report for report in map(json.loads, self._lines) if start_time < report["time"] <= end_time]
        return {name: sum((Counter(dict(report[name])) for report in reports), Counter())
                for name in ("counts", "get_latencies_us", "application_latencies_us")}


class Testbed(ExitStack):
    def __init__(self, fleet: Fleet, scenario: Scenario) -> None:
        super().__init__()
        self._fleet = fleet
        self._scenario = scenario
        self._link_count = 0
        self._key_path = fleet.directory / "cluster.key"
        self._key_path.touch(0o600)
        self._key_path.write_text("the key of a benchmark")
        self.lenders: list[Server] = []
        self.clients: dict[str, Client] = {}

    def start_program(self, *arguments: object, **options: Any) -> subprocess.Popen:
        process = start_process(*arguments, **options)
        self.callback(process.wait)
        self.callback(process.kill)
        return process

    def add_host(self, link_mbit: int | None) -> Host:
        """Returns this namespace, or a new one behind a link of `link_mbit` with a queue of 100 ms."""
        if link_mbit is None:
            return Host()
        holder = self.start_program("unshare", "--net", "sh", "-c", "echo; exec sleep infinity", stdout=subprocess.PIPE)
        assert holder.stdout and holder.stdout.readline()
        self._link_count += 1
        device, subnet = f"veth{holder.pid}", f"10.9.{self._link_count}"
        host = Host(f"{subnet}.2", ["nsenter", f"--net=/proc/{holder.pid}/ns/net"])
        subprocess.run(f"ip link add {device} type veth peer {device} netns {holder.pid}".split(), check=True)
        self.callback(lambda: subprocess.run(["ip", "link", "delete", device], check=True))
        for number, prefix in enumerate([Host().command_prefix, host.command_prefix], 1):
            for command in (f"ip address add {subnet}.{number}/24 dev {device}", f"ip link set {device} up",
                            f"tc qdisc add dev {device} root tbf rate {link_mbit}mbit burst 32k latency 100ms"):
                subprocess.run(prefix + command.split(), check=True)
        subprocess.run([*host.command_prefix, "ip", "route", "add", "default", "via", f"{subnet}.1"], check=True)
        return host

    def reserve_address(self, host: Host) -> str:
        return f"{host.address}:{self._fleet.reserve_port()}"

    def add_server(self, host: Host, mode: str, size_mib: int, floor_mib: int) -> Server:
        tenants = [make_tenant(name, f"{size}MiB", floor=f"{floor}MiB", listen=self.reserve_address(host),
                               allow=["10.9.0.0/16"])
                   for name, size, floor in [("main", size_mib, floor_mib), ("neighbor", 8, 8)]]
        node = {"peer_listen": self.reserve_address(host), "admin_listen": self.reserve_address(host),
                "cluster_key_file": str(self._key_path)}
        server = self._fleet.add_server(f"server-{len(self._fleet.servers)}", *tenants, node=node,
                                        trading={"mode": mode})
        server.command_prefix = host.command_prefix
        return server

    def start_client(self, name: str, address: str, *options: object) -> None:
        wait_until(lambda: is_listening(split_address(address)), f"the server of {name}")
        process = self.start_program(BENCH, "latency", address, *options, stdout=subprocess.PIPE, text=True)
        self.clients[name] = Client(process)

    def start_sale(self) -> None:
        scenario = self._scenario
        self.borrower, static = (self.add_server(self.add_host(scenario.borrower_mbit), mode, TENANT_MIB, TENANT_MIB)
                                 for mode in ("fleet", "off"))
        self.lenders = [self.add_server(self.add_host(scenario.lender_mbit if index == 0 else None), "fleet",
                                        scenario.lendable_mib // scenario.lender_count + 8, 8)
                        for index in range(scenario.lender_count)]
        bare_host = self.add_host(scenario.lender_mbit or scenario.borrower_mbit)
        idle = self.add_server(bare_host, "off", 8, 8)
        self._fleet.start()

        bare_address = self.reserve_address(bare_host)
        self.start_program(*bare_host.command_prefix, BENCH, "canned-server", "--host", bare_host.address, "--port",
                           split_address(bare_address)[1], "--threads", 1, "--value-bytes", VALUE_BYTES)
        memcached_host = self.add_host(scenario.borrower_mbit)
        memcached_address = self.reserve_address(memcached_host)
        self.start_program(*memcached_host.command_prefix, "memcached", "-u", "root", "-t", 2, "-m", TENANT_MIB,
                           "-l", memcached_address)
        for name, server in {"borrower": self.borrower, "static": static, "lender": self.lenders[0],
                             "idle": idle}.items():
            self.start_client(f"{name} neighbor", server.get_tenant_config("neighbor")["listen"], "--rate", 1000,
                              "--keys", 1000, "--value-bytes", 100, "--connections", 4)
        # About half of the gets are remote hits, unless the link cannot carry them.
        link_rate = (scenario.lender_mbit or 10_000) * 125_000 / VALUE_BYTES
        self.start_client("bare", bare_address, "--rate", min(GETS_PER_SECOND / 2, 0.8 * link_rate))
        for name, address in {"memcached": memcached_address, "static": static.get_tenant_config("main")["listen"],
                              "trading": self.borrower.get_tenant_config("main")["listen"]}.items():
            self.start_client(name, address, "--rate", GETS_PER_SECOND, "--value-bytes", VALUE_BYTES,
                              "--database-concurrency", 32)

    def read_counters(self) -> Counter[str]:
        statistics = self.borrower.connect("main").stats()
        counters = Counter({name: int(statistics[f"memtide_remote_{name}".encode()])
                            for name in ("hits", "read_failures")})
        for lender in filter(Server.is_running, self.lenders):
            for name in ("read", "written"):
                counters["lender_bytes"] += int(lender.get_metric(f"page_server_{name}_bytes_total"))
        return counters


@contextmanager
def apply_change(begin: Callable[[], object], end: Callable[[], object] = lambda: None) -> Iterator[None]:
    begin()
    yield
    end()


def enter_phase(phase: str, lender: Server) -> AbstractContextManager[None]:
    return {"drain": apply_change(lambda: lender.run_command("drain", "--no-wait", "--force"),
                                  lambda: lender.run_command("drain", "--undo")),
            "recall": apply_change(lambda: lender.run_command("recall")),
            "pause": apply_change(lambda: lender.send_signal(signal.SIGSTOP),
                                  lambda: lender.send_signal(signal.SIGCONT)),
            "cut": drop_packets([lender], 100),
            "crash": apply_change(lender.kill)}.get(phase, nullcontext())


def format_phase(reports: dict[str, dict[str, Counter[Any]]], counters: Counter[str]) -> list[str]:
    def get_ms(client: str, percentile: float = 99, kind: str = "get") -> float:
        return get_percentile(reports[client][f"{kind}_latencies_us"], percentile) / 1000

    hit_count = max(1, counters["hits"])
    return [*(f"{value:.2f}" for percentile in (99, 99.9) for value in (
                get_ms("trading", percentile), get_ms("static", percentile) + get_ms("bare", percentile))),
            f"{get_ms('trading', 100):.1f}", f"{get_ms('static'):.2f}",
            f"{reports['trading']['counts']['misses']:,} / {reports['static']['counts']['misses']:,}",
            f"{counters['read_failures'] / (hit_count + counters['read_failures']):.3%}",
            f"{max(0.0, counters['lender_bytes'] / (hit_count * VALUE_BYTES) - 1):.2f}",
            f"{get_ms('trading', kind='application'):.2f} / {get_ms('memcached', kind='application'):.2f}",
            f"{get_ms('borrower neighbor'):.2f} / {get_ms('static neighbor'):.2f}, "
            f"{get_ms('lender neighbor'):.2f} / {get_ms('idle neighbor'):.2f}"]


def measure_scenario(testbed: Testbed, name: str) -> None:
    testbed.start_sale()
    windows = []
    for phase in SCENARIOS[name].phases:
        start_time, start_counters = time.monotonic(), testbed.read_counters()
        with enter_phase(phase, testbed.lenders[0]):
            time.sleep(PHASE_SECONDS[phase])
            end_time = time.monotonic()
        windows.append((phase, start_time, end_time, testbed.read_counters() - start_counters))
        if phase in ("pause", "cut"):
            time.sleep(2)  # For the lender to be trusted again.
    assert testbed.clients["trading"].process.poll() is None, "a request has failed or returned a wrong value"
    for phase, start_time, end_time, counters in windows:
        reports = {client_name: client.sum_reports(start_time, end_time)
                   for client_name, client in testbed.clients.items()}
        print(f"| {' | '.join([name, phase, *format_phase(reports, counters)])} |", flush=True)


def measure_remote_latency() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    arguments = parse_arguments_in_namespace(parser, "faults.remote_latency")
    subprocess.run(["ip", "address", "add", f"{Host().address}/32", "dev", "lo"], check=True)
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    print(f"Latencies are in milliseconds.\n| {' | '.join(COLUMNS)} |")
    for name in arguments.scenarios:
        with (tempfile.TemporaryDirectory() as directory, Fleet(Path(directory), prints_logs=False) as fleet,
              Testbed(fleet, SCENARIOS[name]) as testbed):
            measure_scenario(testbed, name)


if __name__ == "__main__":
    measure_remote_latency()
