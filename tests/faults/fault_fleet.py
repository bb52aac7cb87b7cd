"""A fleet whose peer traffic passes the fault proxy, and whose ledgers are polled and checked while it runs."""

import http.client
import json
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, closing, contextmanager
from pathlib import Path

from faults.fault_proxy import FaultProxy, Link
from faults.ledger_checks import LedgerChecker, is_ownership_exact
from support.fleet import SEED_COUNT, Fleet, Server, Table, split_address
from support.processes import wait_until

HEALING_TIMEOUT_SECONDS = 30  # Promise 3.
LEDGER_POLL_SECONDS = 0.02


class FaultFleet(Fleet):
    """Add servers, then call start. On exit it raises the first violation that a polled ledger showed."""

    def __init__(self, directory: Path, page_bytes: int, **trading: object) -> None:
        super().__init__(directory, prints_logs=False)
        self.page_bytes = page_bytes
        self.seeds: list[Server] = []  # By default, the first servers.
        self.proxy = FaultProxy()
        self.is_transparent = False  # That of the proxy.
        self.ledger_checker = LedgerChecker()
        self._trading = trading
        self._unpolled_servers: set[Server] = set()
        self._polling_lock = threading.RLock()
        self._is_stopping = threading.Event()
        self._poller = threading.Thread(target=self._poll_ledgers)
        self._ledger_error: Exception | None = None

    def __enter__(self) -> "FaultFleet":
        return self

    def __exit__(self, *exception: object) -> None:
        self._is_stopping.set()
        if self._poller.is_alive():
            self._poller.join()
        with closing(self.proxy):
            super().__exit__(*exception)
        if self._ledger_error:
            raise self._ledger_error

    def make_tenant(self, name: str, size_pages: int, floor_pages: int) -> Table:
        return {"name": name, "size": self.format_pages(size_pages), "floor": self.format_pages(floor_pages)}

    def format_pages(self, page_count: int) -> str:
        return f"{page_count * self.page_bytes}B"

    def add_proxied_server(self, *tenants: Table, **node: object) -> Server:
        node |= {"page_size": self.format_pages(1), "peer_advertise": self.reserve_address()}
        return self.add_server(f"server-{len(self.servers)}", *tenants, node=node, trading=self._trading)

    def get_seeds(self) -> list[str]:
        return [server.config["node"]["peer_advertise"] for server in self.seeds or self.servers[:SEED_COUNT]]

    def start(self) -> None:
        self.proxy.start_routes([
            (split_address(server.config["node"]["peer_advertise"])[1], split_address(server.peer_address)[1])
            for server in self.servers], self.is_transparent)
        super().start()
        for server in self.servers:
            self._register_incarnation(server)
        self._poller.start()

    def start_server(self, server: Server) -> None:
        server.start_without_seeds()  # Another fault may still keep them away.
        self._register_incarnation(server)

    def get_links_from(self, server: Server) -> list[Link]:
        source = self.servers.index(server)
        return [(source, index) for index in range(len(self.servers)) if index != source]

    def get_links_to(self, server: Server) -> list[Link]:
        return [(destination, source) for source, destination in self.get_links_from(server)]

    @contextmanager
    def pause_server(self, server: Server) -> Iterator[None]:
        with self.suspend_ledger_polling():
            self._unpolled_servers.add(server)
        server.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            server.send_signal(signal.SIGCONT)
            self._unpolled_servers.remove(server)

    def suspend_ledger_polling(self) -> AbstractContextManager[bool]:
        return self._polling_lock

    def measure_recovery(self) -> float:
        """Returns the seconds until all servers are members, and two independent audits find ownership exact."""
        start_time = time.monotonic()

        def is_recovered() -> bool:
            return (all(server.get_status()["member_count"] == len(self.servers) for server in self.servers)
                    and is_ownership_exact(server.get_ledger() for server in self.servers))

        wait_until(is_recovered, "exact ownership", HEALING_TIMEOUT_SECONDS)
        self.wait_until_exact(start_time + HEALING_TIMEOUT_SECONDS - time.monotonic())
        return time.monotonic() - start_time

    def _register_incarnation(self, server: Server) -> None:
        self.proxy.add_incarnation(self.servers.index(server), server.get_status()["incarnation"])

    def _poll_ledgers(self) -> None:
        while not self._is_stopping.wait(LEDGER_POLL_SECONDS) and not self._ledger_error:
            for server in self.servers:
                with self._polling_lock:
                    if server not in self._unpolled_servers:
                        self._check_ledger(server)

    def _check_ledger(self, server: Server) -> None:
        try:
            status, body = server.send_request("/v1/ledger")
            if status == http.HTTPStatus.OK:
                self.ledger_checker.check_snapshot(json.loads(body))
        except (OSError, http.client.HTTPException):
            pass  # The server is down. Fleet reports an unexpected exit.
        except Exception as error:
            self._ledger_error = self._ledger_error or error


def count_leased_pages(lender: Server, borrower: Server) -> int:
    return sum(lease["page_count"] for lease in lender.get_status()["lent"] if lease["node"] == borrower.name)


def find_busiest_lender(lenders: list[Server]) -> Server:
    return max(lenders, key=lambda server: server.get_status()["lent_pages"])


def get_first_endpoint(server: Server) -> str:
    return str(server.config["tenant"][0]["listen"])
