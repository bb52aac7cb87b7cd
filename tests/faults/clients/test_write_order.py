"""A timed-out write and its retry, on every transport, while the tenant's home server does not serve them."""

import itertools
import select
import signal
import socket
import ssl
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import pytest

from faults.fault_fleet import FaultFleet
from faults.fault_proxy import UNKNOWN_SERVER
from support.certificates import issue_certificate, make_client_context
from support.processes import wait_until
from support.programs import install_memtide, install_wrapper
from support.text_connection import TextConnection, format_store

TENANT = "carts"
LOGIN = format_store(b"login", b"shop secret")
CLIENT_TIMEOUT_SECONDS = 0.02
LARGE_VALUE_BYTES = 150_000  # More than a TCP window, and less than a Unix socket's buffer.
LINK_DELAY_MS = 60  # A move then holds its clients for at least twice that.


@dataclass(frozen=True)
class Case:
    value_bytes: int  # Of the abandoned write.
    close_time: str  # Of the abandoned connection: before_retry, after_retry or after_reply.
    retry_half_closes: bool
    new_connection: str | None  # The one that connects during the fault: abandoned or retry.

    def get_key(self) -> bytes:
        return f"{self.value_bytes}:{self.close_time}:{self.retry_half_closes}:{self.new_connection}".encode()

    def is_ambiguous(self, transport: str) -> bool:
        """True if the kernel shows the server the same for two clients that write in the opposite order."""
        if transport == "unix" and self.new_connection == "abandoned":  # A listener's queue has no times.
            return self.retry_half_closes or self.close_time == "after_reply"
        # The retry is dated by its last byte, so that must be known to belong to the write.
        is_dated = {"tcp": self.new_connection != "retry_behind_login", "tls": False,
                    "unix": self.new_connection is None}[transport]
        return self.close_time == "after_reply" and self.retry_half_closes and not is_dated


def list_cases(transport: str, has_login: bool) -> list[Case]:
    new_connections: list[str | None] = [None]
    if transport != "tls":  # Its handshake needs the server.
        new_connections += ["abandoned", "retry_behind_login" if has_login else "retry"]
    return [Case(*values) for values in itertools.product(
        [3, LARGE_VALUE_BYTES], ["before_retry", "after_retry", "after_reply"], [False, True], new_connections)]


class OrderFleet(FaultFleet):
    def __init__(self, directory: Path, transport: str, has_login: bool) -> None:
        super().__init__(directory, 1024 * 1024, lease_term="6s")
        self.is_transparent = True
        self.transport = transport
        self.login = LOGIN if has_login else b""
        self.socket_path = str(directory / "socket")
        tenant = self.make_tenant(TENANT, 64, 64) | {"unix_socket": self.socket_path}
        if has_login:
            (directory / "users").write_text("shop:secret\n")
            tenant["password_file"] = str(directory / "users")
        self.tls_context = None
        if transport == "tls":
            authority = issue_certificate(directory, "authority", is_authority=True)
            tenant |= issue_certificate(directory, "server", issuer=authority).get_tenant_keys()
            self.tls_context = make_client_context(authority)
        self.home = self.add_proxied_server(tenant, worker_threads=3)
        install_memtide(self.home)

    def connect(self, transport: str | None = None) -> TextConnection:
        if (transport or self.transport) == "unix":
            return TextConnection(self.socket_path)
        return TextConnection(self.home.get_endpoint(TENANT), tls=self.tls_context)

    def log_in(self, transport: str | None = None) -> TextConnection:
        connection = self.connect(transport)
        if self.login:
            assert connection.send_request(self.login) == b"STORED"
        assert connection.send_request(b"mn\r\n") == b"MN"
        return connection


@contextmanager
def pause_server(fleet: OrderFleet, extra_seconds: float = 0) -> Iterator[bool]:
    with fleet.suspend_ledger_polling():
        fleet.home.pause()
        yield True
        time.sleep(extra_seconds)
        fleet.home.send_signal(signal.SIGCONT)


def pause_server_long(fleet: OrderFleet) -> AbstractContextManager[bool]:
    """TCP's timers then send further bytes through a nearly closed window."""
    return pause_server(fleet, extra_seconds=0.7)


@contextmanager
def refuse_upgrade(fleet: OrderFleet) -> Iterator[bool]:
    marker = fleet.home.config_path.with_suffix(".held")
    install_wrapper(fleet.home, check=f"open({str(marker)!r}, 'w')\n"
                                      f"    while os.path.exists({str(marker)!r}): time.sleep(0.005)")
    with fleet.suspend_ledger_polling(), ThreadPoolExecutor() as executor:
        command = executor.submit(fleet.home.run_command, "upgrade", expected_code=1)
        wait_until(lambda: marker.exists() or command.done(), "the validation")
        yield marker.exists()
        marker.unlink(missing_ok=True)
        assert "keeps serving" in command.result().stderr


@contextmanager
def abort_move(fleet: OrderFleet) -> Iterator[bool]:
    """Yields False if the move has ended before its destination could be paused in the hold."""
    destination, probe = fleet.servers[1], fleet.log_in("unix")

    def is_held() -> bool:
        probe.send_bytes(b"mn\r\n")
        if not select.select([probe.socket], [], [], 0.03)[0]:
            destination.pause()
            if not select.select([probe.socket], [], [], 0.2)[0]:
                return True
            destination.send_signal(signal.SIGCONT)
        probe.read_line()
        time.sleep(0.005)
        return False

    with (fleet.suspend_ledger_polling(), ThreadPoolExecutor() as executor,
          fleet.proxy.inject_fault([(UNKNOWN_SERVER, 1), (1, UNKNOWN_SERVER)], delay_ms=LINK_DELAY_MS)):
        command = executor.submit(fleet.home.run_command, "move", TENANT, "--to", destination.name, expected_code=None)
        has_paused = False
        while not has_paused and not command.done():
            has_paused = is_held()
        assert has_paused or command.result().returncode == 0, command.result().stderr
        yield has_paused
        if has_paused:
            wait_until(lambda: select.select([probe.socket], [], [], 0)[0], "the end of the hold")
        destination.send_signal(signal.SIGCONT)
    probe.close()


def start_writes(fleet: OrderFleet, connections: dict[Case, TextConnection], case: Case, value: bytes) -> None:
    login = b"" if case in connections else fleet.login
    if case not in connections:
        connections[case] = fleet.connect()
    connections[case].send_bytes(login + format_store(case.get_key(), value))


def read_store_reply(fleet: OrderFleet, connection: TextConnection, case: Case) -> bytes:
    """Returns b"" if a hold has closed the connection."""
    with suppress(ConnectionError, ssl.SSLError):
        if case.new_connection == "retry_behind_login":
            assert connection.read_line() == b"STORED"
        return connection.read_line()
    assert fleet.transport == "tls"
    return b""


def run_cases(fleet: OrderFleet, inject_fault: Callable, cases: list[Case]) -> dict[bytes, bytes | None] | None:
    """Returns the first bytes of each key's value after its retry, or None if the fault has failed."""
    abandoned = {case: fleet.log_in() for case in cases if case.new_connection != "abandoned"}
    retries = {case: fleet.log_in() for case in cases if case.new_connection in (None, "abandoned")}
    # A hold closes TLS connections.
    closed_errors = (OSError,) if fleet.transport == "tls" and inject_fault in (abort_move, refuse_upgrade) else ()

    def close_abandoned(close_time: str) -> None:
        for case in cases:
            if case.close_time == close_time:
                abandoned[case].close()

    with inject_fault(fleet) as has_fault:
        if not has_fault:
            return None
        for case in cases:
            with suppress(*closed_errors):
                start_writes(fleet, abandoned, case, b"old".ljust(case.value_bytes))
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        close_abandoned("before_retry")
        for case in cases:
            with suppress(*closed_errors):
                start_writes(fleet, retries, case, b"new")
                if case.retry_half_closes:
                    socket.socket.shutdown(retries[case].socket, socket.SHUT_WR)  # Below TLS.
        close_abandoned("after_retry")
    replies = {case: read_store_reply(fleet, retries[case], case) for case in cases}
    reader = fleet.log_in()
    for case, reply in replies.items():
        if reply == b"" and closed_errors:
            assert reader.send_request(format_store(case.get_key(), b"new")) == b"STORED"
        else:
            assert reply == b"STORED" or (reply == b"NOT_STORED" and case.retry_half_closes), case
        retries[case].close()
    close_abandoned("after_reply")
    wait_until(lambda: reader.get_statistic("curr_connections") == 1, "the end of the abandoned connections")
    return {case.get_key(): (value := reader.get_value(case.get_key())) and value[:3] for case in cases}


def measure_values(transport: str, has_login: bool, inject_fault: Callable,
                   cases: list[Case]) -> dict[bytes, bytes | None]:
    def try_fault() -> dict[bytes, bytes | None] | None:
        # The paths of pytest can exceed the limit of a Unix socket's.
        with tempfile.TemporaryDirectory() as directory:
            fleet = OrderFleet(Path(directory), transport, has_login)
            with fleet:
                if inject_fault == abort_move:
                    fleet.add_proxied_server(fleet.make_tenant("idle", 128, 8))
                fleet.start()
                return run_cases(fleet, inject_fault, cases)

    return wait_until(try_fault, "a fault that holds the clients")


@pytest.mark.parametrize("inject_fault", [pause_server, pause_server_long, abort_move, refuse_upgrade])
@pytest.mark.parametrize("has_login", [False, True], ids=["anonymous", "login"])
@pytest.mark.parametrize("transport", ["tcp", "tls", "unix"])
def test_retry_follows_its_abandoned_write(transport, has_login, inject_fault):
    cases = [case for case in list_cases(transport, has_login) if not case.is_ambiguous(transport)]
    values = measure_values(transport, has_login, inject_fault, cases)
    # Both cases of a refusal need a retry that has closed.
    assert {case: value for case in cases if (value := values[case.get_key()]) != b"new"
            and not (value is None and case.retry_half_closes)} == {}


@pytest.mark.xfail(reason="the kernel shows the same for the opposite order", raises=pytest.fail.Exception, strict=True)
@pytest.mark.parametrize("transport", ["tcp", "tls", "unix"])
def test_undated_retry_follows_its_abandoned_write(transport):
    cases = [case for case in list_cases(transport, has_login=True) if case.is_ambiguous(transport)]
    if b"old" in measure_values(transport, True, pause_server, cases).values():
        pytest.fail("an abandoned write has replaced its retry")
