"""Evacuates, kills and restarts each server of a sharded tenant in turn, while clients use it through twemproxy."""

import contextlib
import json
import random
import re
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from support.fleet import Fleet, Server, make_tenant
from support.moves import add_server
from support.processes import wait_until
from support.text_connection import TextConnection, format_store
from support.twemproxy import run_twemproxy
from support.values import make_incompressible_value

BATCH_SIZE = 16


class CartClient:
    """Writes and reads carts that no other client uses, so it knows which versions each may have."""

    def __init__(self, index: int, cart_count: int) -> None:
        self.counts: Counter[str] = Counter(requests=0, failed=0, lost=0, stale=0)
        self.endpoint: tuple[str, int] | None = None  # That of its latest batch.
        self._random = random.Random(index)
        self._keys = [b"cart:%d:%d" % (index, number) for number in range(cart_count)]
        self._versions = {key: [0] for key in self._keys}  # The acknowledged one, and later ones without a reply.
        self._connection: TextConnection | None = None

    def visit_all_carts(self, endpoint: tuple[str, int], is_write: bool) -> None:
        for start in range(0, len(self._keys), BATCH_SIZE):
            self._run_batch(endpoint, [(key, is_write) for key in self._keys[start:start + BATCH_SIZE]])

    def run_random_batch(self, endpoint: tuple[str, int]) -> None:
        self._run_batch(endpoint, [(key, self._random.random() < 0.5)
                                   for key in self._random.sample(self._keys, BATCH_SIZE)])

    @staticmethod
    def _make_value(key: bytes, version: int) -> bytes:
        return make_incompressible_value(f"{key!r}:{version}", 200 + version * 397 % 1800)

    def _run_batch(self, endpoint: tuple[str, int], operations: list[tuple[bytes, bool]]) -> None:
        requests = []
        for key, is_write in operations:
            versions = self._versions[key]
            if is_write:
                versions.append(versions[-1] + 1)
            requests.append(format_store(key, self._make_value(key, versions[-1])) if is_write else b"get %s\r\n" % key)
        if endpoint != self.endpoint or self._connection is None:
            self._connection = TextConnection(endpoint)
        self._connection.send_bytes(b"".join(requests))
        for key, is_write in operations:
            self.counts[self._check_reply(self._connection, key, is_write)] += 1
        self.counts["requests"] += len(operations)
        self.endpoint = endpoint

    def _check_reply(self, connection: TextConnection, key: bytes, is_write: bool) -> str:
        versions = self._versions[key]
        line = connection.read_line()
        assert line, "twemproxy has closed the connection"
        if is_write and line == b"STORED":
            del versions[:-1]
            return "stored"
        if not line.startswith(b"VALUE"):
            return "lost" if line == b"END" else "failed"
        value = connection.read_value(int(line.split()[3]))
        assert connection.read_line() == b"END"
        return "hits" if any(value == self._make_value(key, version) for version in versions) else "stale"


@contextlib.contextmanager
def run_current_proxy(fleet: Fleet, entry: Server) -> Iterator[tuple[str, int]]:
    pool = entry.run_command("endpoints", "carts", "--format", "twemproxy").stdout
    servers = re.findall(r'- "(\S+):(\d+):1 (\S+)"', pool)
    with run_twemproxy(fleet, {name: (host, int(port)) for host, port, name in servers}) as endpoint:
        yield endpoint


def run_rolling_evacuation(fleet: Fleet, server_count: int, size: str, client_count: int, carts_per_client: int,
                           batches_per_step: int) -> tuple[Counter[str], list[float]]:
    """Adds a spare server, since two shards never share one. Returns the outcomes, and the pause of each move."""
    servers = [add_server(fleet, f"cache-{index}", make_tenant("carts", size, floor=size))
               for index in range(server_count)]
    spare = add_server(fleet, "spare")
    fleet.start()
    clients = [CartClient(index, carts_per_client) for index in range(client_count)]
    is_finished = threading.Event()
    pauses = []

    def run_client(client: CartClient) -> None:
        while not is_finished.is_set():
            client.run_random_batch(endpoint)

    def wait_for_clients() -> None:
        targets = [client.counts["requests"] + batches_per_step * BATCH_SIZE for client in clients]
        wait_until(lambda: any(task.done() for task in tasks) or all(
            client.endpoint == endpoint and client.counts["requests"] >= target
            for client, target in zip(clients, targets)), "the clients' requests", 120)

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(client_count) as executor:
        proxy = stack.enter_context(contextlib.ExitStack())
        endpoint = proxy.enter_context(run_current_proxy(fleet, spare))
        for client in clients:
            client.visit_all_carts(endpoint, is_write=True)
        tasks = [executor.submit(run_client, client) for client in clients]
        try:
            for server in servers:
                report = json.loads(spare.run_command("evacuate", server.name, "--json").stdout)
                pauses += [move["pause_seconds"] for move in report["moves"]]
                wait_for_clients()  # The old address forwards them.
                old_proxy, proxy = proxy, stack.enter_context(contextlib.ExitStack())
                endpoint = proxy.enter_context(run_current_proxy(fleet, spare))
                wait_for_clients()
                old_proxy.close()
                server.kill()
                wait_for_clients()
                server.start()
                fleet.wait_until_joined()
                server.run_command("drain", "--undo")
        finally:
            is_finished.set()
        for task, client in zip(tasks, clients):
            task.result()
            client.visit_all_carts(endpoint, is_write=False)
    counts: Counter[str] = Counter()
    for client in clients:
        counts.update(client.counts)
    return counts, pauses
