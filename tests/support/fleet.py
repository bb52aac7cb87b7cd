"""A fleet of real `memtide serve` processes on loopback.

    seller = fleet.add_server("seller", make_tenant("sale", "16MiB"), trading={"lease_term": "1s"})
    donor = fleet.add_server("donor", make_tenant("archive", "64MiB", floor="8MiB"))
    fleet.start()
    seller.connect("sale").set("key", b"value")
"""

import http.client
import json
import os
import re
import signal
import socket
import subprocess
from collections import Counter
from pathlib import Path
from typing import Any

import tomli_w
from pymemcache.client.base import Client

from support.processes import (MEMTIDE, assert_no_sanitizer_report, get_memory_bytes, run_memtide, scale_timeout,
                               start_process, wait_until)

Table = dict[str, Any]

HOST = "127.0.0.1"
SEED_COUNT = 3
TIMEOUT_SECONDS = scale_timeout(60)


def make_tenant(name: str, size: str, **keys: Any) -> Table:
    """Returns a [[tenant]] table. Without `listen`, it gets a free port."""
    return {"name": name, "size": size, **keys}


def split_address(address: str) -> tuple[str, int]:
    host, port = address.rsplit(":", 1)
    return host, int(port)


def is_listening(endpoint: tuple[str, int]) -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(endpoint) == 0


class Server:
    """One server. `config` is its TOML document; start and reload write it to `config_path`."""

    def __init__(self, fleet: "Fleet", config: Table) -> None:
        self.config = config
        self.name: str = config["node"]["name"]
        self.admin_address: str = config["node"]["admin_listen"]
        self.peer_address: str = config["node"]["peer_listen"]
        self.config_path = fleet.directory / f"server-{len(fleet.servers)}.toml"
        self.log_path = self.config_path.with_suffix(".log")
        self.process: subprocess.Popen | None = None
        self.program = MEMTIDE
        self.command_prefix: list[str] = []  # Such as prlimit and its options.
        self._fleet = fleet
        self._is_exit_expected = False

    def write_config(self) -> None:
        for tenant in self.config["tenant"]:
            if "listen" not in tenant:
                tenant["listen"] = self._fleet.reserve_address()
        self.config["node"].setdefault("seeds", self._fleet.get_seeds())
        self.config_path.write_text(tomli_w.dumps(self.config))

    def start(self, wait: bool = True) -> None:
        assert not self.is_running()
        self.write_config()
        with self.log_path.open("ab") as log:
            self.process = start_process(*self.command_prefix, self.program, "serve", "--config", self.config_path,
                                         stdout=log, stderr=log)
        self._is_exit_expected = False
        if wait:
            self.wait_until_healthy()

    def is_running(self) -> bool:
        return self.process is not None and self.process.poll() is None

    def is_healthy(self) -> bool:
        assert self.is_running(), f"{self.name} has exited:\n{self.read_log()[-4000:]}"
        try:
            return self.send_request("/healthz")[0] == 200
        except OSError:
            return False

    def wait_until_healthy(self) -> None:
        wait_until(self.is_healthy, f"/healthz of {self.name}")

    def start_without_seeds(self) -> None:
        """Returns once the admin port answers. The tenants' ports stay closed while the server waits for its seeds."""
        self.start(wait=False)
        wait_until(lambda: self.is_healthy() or is_listening(split_address(self.admin_address)),
                   f"the admin port of {self.name}")

    def list_state_files(self) -> list[Path]:
        return sorted(self.config_path.parent.glob(f"{self.config_path.stem}.*.json"))

    def read_state_files(self) -> dict[Path, bytes]:
        """Returns a backup of the state directory."""
        return {path: path.read_bytes() for path in self.list_state_files()}

    def replace_state_files(self, backup: dict[Path, bytes]) -> None:
        """An empty `backup` stands for a new disk."""
        assert not self.is_running()
        for path in self.list_state_files():
            path.unlink()
        for path, contents in backup.items():
            path.write_bytes(contents)

    def send_signal(self, signal_number: int) -> None:
        assert self.process is not None and self.is_running(), f"{self.name} has exited:\n{self.read_log()[-4000:]}"
        self._is_exit_expected |= signal_number in (signal.SIGKILL, signal.SIGTERM, signal.SIGINT)
        self.process.send_signal(signal_number)

    def expect_exit(self) -> None:
        """For a server that another process will stop."""
        self._is_exit_expected = True

    def pause(self) -> None:
        """Sends SIGSTOP, and waits until all threads have stopped."""
        assert self.process is not None
        self.send_signal(signal.SIGSTOP)
        os.waitpid(self.process.pid, os.WUNTRACED)

    def wait_for_exit(self) -> int:
        assert self.process is not None
        return self.process.wait(TIMEOUT_SECONDS)

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        self.wait_for_exit()

    def stop(self) -> None:
        """Sends SIGTERM, and asserts that the server exits with 0."""
        self.request_stop()
        self.assert_clean_exit()

    def request_stop(self) -> None:
        self.send_signal(signal.SIGCONT)
        self.send_signal(signal.SIGTERM)

    def assert_clean_exit(self) -> None:
        exit_code = self.wait_for_exit()
        assert exit_code == 0, f"{self.name} exited with {exit_code}:\n{self.read_log()[-12000:]}"

    def restart(self) -> None:
        """Kills the server if it runs, and starts it on the same ports."""
        if self.is_running():
            self.kill()
        self.start()

    def reload(self) -> None:
        """Writes `config` and sends SIGHUP. Does not wait for the effect."""
        self.write_config()
        self.send_signal(signal.SIGHUP)

    def apply_config(self) -> None:
        """Writes `config`, and returns once the server has applied it."""
        self.write_config()
        self.run_command("reload")

    def assert_no_crash(self) -> None:
        if self.process is None:
            return
        log = self.read_log()
        assert_no_sanitizer_report(log)
        exit_code = self.process.poll()
        assert exit_code is None or (self._is_exit_expected and exit_code in (0, -signal.SIGKILL)), (
            f"{self.name} exited with {exit_code}:\n{log[-4000:]}")

    def get_resident_bytes(self, field: str | None = None) -> int:
        """`field` is one of /proc/PID/status. The default is the heap and the pool, without the program's files."""
        assert self.process is not None
        return sum(get_memory_bytes(self.process.pid, name) for name in ([field] if field else ["RssAnon", "RssShmem"]))

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def send_request(self, target: str, method: str = "GET", body: str | None = None,
                     headers: dict[str, str] | None = None) -> tuple[int, str]:
        """Returns the status and the body of the admin interface's response."""
        connection = http.client.HTTPConnection(self.admin_address, timeout=TIMEOUT_SECONDS)
        try:
            connection.request(method, target, body, headers or {})
            response = connection.getresponse()
            return response.status, response.read().decode()
        finally:
            connection.close()

    def get_json(self, target: str) -> Table:
        status, body = self.send_request(target)
        assert status == 200, f"{target}: {status} {body}"
        return json.loads(body)

    def get_status(self) -> Table:
        return self.get_json("/v1/status")

    def get_ledger(self) -> Table:
        return self.get_json("/v1/ledger")

    def get_tenant_status(self, tenant: str) -> Table:
        return {status["name"]: status for status in self.get_status()["tenants"]}[tenant]

    def get_tenant_config(self, tenant: str) -> Table:
        return {table["name"]: table for table in self.config["tenant"]}[tenant]

    def get_metric(self, name: str, tenant: str | None = None) -> float:
        """Returns the sample memtide_`name` from /metrics."""
        series = f"memtide_{name}" + ("" if tenant is None else f'{{tenant="{tenant}"}}')
        samples = dict(line.rsplit(" ", 1) for line in self.send_request("/metrics")[1].splitlines())
        return float(samples[series])

    def get_counts_by_cause(self, name: str, tenant: str) -> Counter[str]:
        """Returns the nonzero samples memtide_`name` of `tenant`, by their label `cause`."""
        pattern = rf'memtide_{name}{{tenant="{tenant}",cause="(\w+)"}} (\S+)'
        samples = re.findall(pattern, self.send_request("/metrics")[1])
        return +Counter({cause: int(float(count)) for cause, count in samples})

    def get_endpoint(self, tenant: str) -> tuple[str, int]:
        return split_address(self.get_tenant_config(tenant)["listen"])

    def connect(self, tenant: str) -> Client:
        return Client(self.get_endpoint(tenant), default_noreply=False, no_delay=True, timeout=TIMEOUT_SECONDS)

    def post_reservation(self, tenant: str, size: str, duration: str) -> None:
        """Unlike `memtide reserve`, leaves the reservation in force if it falls short. Requires no cluster key."""
        headers = {"Memtide-Nonce": self.get_json("/v1/nonce")["nonce"], "Content-Type": "application/json"}
        body = json.dumps({"tenant": tenant, "size": size, "duration": duration})
        status, response = self.send_request("/v1/reserve", "POST", body, headers)
        assert status == 200, f"/v1/reserve: {status} {response}"

    def run_command(self, *arguments: object, expected_code: int | None = 0) -> subprocess.CompletedProcess[str]:
        """Runs a `memtide` subcommand with this server's admin address and cluster key."""
        return run_memtide(*arguments, "--config", self.config_path, "--timeout", f"{TIMEOUT_SECONDS}s",
                           expected_code=expected_code)


class Fleet:
    """Stops its servers on exit, and fails if one has crashed or has logged a sanitizer report."""

    def __init__(self, directory: Path, prints_logs: bool = True) -> None:
        """Unless `prints_logs` is true, the servers' logs are printed only after an exception."""
        self.directory = directory
        self._prints_logs = prints_logs
        self.servers: list[Server] = []
        self._port_holders: list[socket.socket] = []

    def __enter__(self) -> "Fleet":
        return self

    def __exit__(self, *exception: object) -> None:
        try:
            running_servers = [server for server in self.servers if server.is_running()]
            # A lender that stops alone waits for its borrowers.
            for server in running_servers:
                server.request_stop()
            for server in self.servers:
                if server in running_servers:
                    server.assert_clean_exit()
                server.assert_no_crash()
        finally:
            for server in self.servers:
                if server.is_running():
                    server.kill()
                if server.process is not None and (self._prints_logs or exception[0] is not None):
                    print(f"--- {server.log_path}\n{server.read_log()[-3000:]}")
            for holder in self._port_holders:
                holder.close()

    def reserve_port(self) -> int:
        """Returns a port that stays free for a listener with SO_REUSEADDR (see port_reservations.h)."""
        holder = socket.socket()
        self._port_holders.append(holder)
        holder.bind((HOST, 0))
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            try:
                probe.bind(holder.getsockname())
            except OSError:
                return self.reserve_port()
        return holder.getsockname()[1]

    def reserve_address(self) -> str:
        return f"{HOST}:{self.reserve_port()}"

    def get_seeds(self) -> list[str]:
        return [server.config["node"].get("peer_advertise", server.peer_address)
                for server in self.servers[:SEED_COUNT]]

    def add_server(self, name: str, *tenants: Table, node: Table | None = None,
                   trading: Table | None = None) -> Server:
        """Assigns the server's ports, but does not start it. `node` and `trading` add to those tables."""
        node_table = {"name": name, "peer_listen": self.reserve_address(), "admin_listen": self.reserve_address(),
                      "worker_threads": 2, **(node or {})}
        tenant_tables = [{"listen": self.reserve_address(), **tenant} for tenant in tenants]
        server = Server(self, {"node": node_table, "trading": dict(trading or {}), "tenant": tenant_tables})
        self.servers.append(server)
        return server

    def start(self) -> None:
        """Starts the servers that have never run, and waits until all running ones know each other."""
        new_servers = [server for server in self.servers if server.process is None]
        for server in new_servers:
            server.start(wait=False)
        for server in new_servers:
            server.wait_until_healthy()
        self.wait_until_joined()

    def get_running_servers(self) -> list[Server]:
        return [server for server in self.servers if server.is_running()]

    def wait_until_joined(self) -> None:
        servers = self.get_running_servers()
        wait_until(lambda: all(server.get_status()["member_count"] == len(servers) for server in servers),
                   f"{len(servers)} members on every server")

    def wait_until_exact(self, timeout: float = 30) -> None:
        """Waits until `memtide audit` exits with 0."""
        entry = self.get_running_servers()[0]
        outputs = []

        def is_exact() -> bool:
            result = run_memtide("audit", "--admin", entry.admin_address, "--settle", "1s", expected_code=None)
            outputs.append(result.stdout + result.stderr)
            return result.returncode == 0

        try:
            wait_until(is_exact, "an exact audit", timeout)
        except AssertionError as error:
            raise AssertionError(f"{error}; the last audit printed:\n{outputs[-1:]}") from error
