"""Clients that send and read large values in pieces, and abandon some of their requests."""

import random
import socket
import struct
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager

from pymemcache.client.base import Client

from support.fleet import TIMEOUT_SECONDS, split_address

MAX_PIECE_COUNT = 8
MAX_PIECE_DELAY_SECONDS = 0.01


class UnsteadyClient:
    """The only writer of its key, so a hit must have the value of its latest complete set."""

    def __init__(self, endpoint: str, max_value_bytes: int, seed: int, refusal_seconds: list[float]) -> None:
        self._address = split_address(endpoint)
        self._max_value_bytes = max_value_bytes
        self._generator = random.Random(seed)
        self._key = f"unsteady-{seed}"
        self._value: bytes | None = None
        self._refusal_seconds = refusal_seconds

    def run_until(self, is_stopping: threading.Event) -> None:
        actions = [self._complete_set, self._abandon_set, self._send_bad_terminator, self._abandon_get]
        with closing(Client(self._address, timeout=TIMEOUT_SECONDS)) as reader:
            action = self._complete_set
            while True:
                with socket.create_connection(self._address, TIMEOUT_SECONDS) as connection:
                    action(connection)
                is_legal = reader.get(self._key) in (None, self._value)
                assert is_legal, f"{self._key} has a wrong value after {action.__name__}"
                if is_stopping.is_set():
                    return
                action = self._generator.choice(actions)

    def _make_set(self) -> tuple[bytes, bytes]:
        """Returns a request without its terminator, and its value."""
        value = self._generator.randbytes(self._generator.randint(1, self._max_value_bytes))
        return f"set {self._key} 0 0 {len(value)}\r\n".encode() + value, value

    def _send_in_pieces(self, connection: socket.socket, data: bytes) -> None:
        ends = sorted(self._generator.randint(0, len(data)) for _ in range(self._generator.randrange(MAX_PIECE_COUNT)))
        for start, end in zip([0, *ends], [*ends, len(data)]):
            time.sleep(self._generator.uniform(0, MAX_PIECE_DELAY_SECONDS))
            connection.sendall(data[start:end])

    def _expect_reply(self, connection: socket.socket, request: bytes, *expected_replies: bytes) -> bytes:
        self._send_in_pieces(connection, request)
        with connection.makefile("rb") as replies:
            reply = replies.readline()
        assert reply in expected_replies, f"a set of {len(request)} bytes was answered with {reply!r}"
        return reply

    def _complete_set(self, connection: socket.socket) -> None:
        request, self._value = self._make_set()
        start_time = time.monotonic()
        # It is refused, and removes the old value, if its first pieces have been evicted.
        if self._expect_reply(connection, request + b"\r\n", b"STORED\r\n", b"NOT_STORED\r\n") != b"STORED\r\n":
            self._value = None
            self._refusal_seconds.append(time.monotonic() - start_time)

    def _send_bad_terminator(self, connection: socket.socket) -> None:
        self._expect_reply(connection, self._make_set()[0] + b"xx", b"CLIENT_ERROR bad data chunk\r\n")

    def _abandon_set(self, connection: socket.socket) -> None:
        request = self._make_set()[0]
        self._send_in_pieces(connection, request[:self._generator.choice([len(request), len(request) // 2])])
        if self._generator.random() < 0.5:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))  # Closes with RST.

    def _abandon_get(self, connection: socket.socket) -> None:
        connection.sendall(b"get" + f" {self._key}".encode() * 20 + b"\r\n")
        assert connection.recv(1), "the server closed the connection before its reply"
        time.sleep(self._generator.uniform(0, 5 * MAX_PIECE_DELAY_SECONDS))


@contextmanager
def run_unsteady_clients(endpoints: list[str], max_value_bytes: int) -> Iterator[list[float]]:
    """Runs one client for each element of `endpoints`. On exit it raises the first client's failure.

    Yields a list that gets the duration of each refused set.
    """
    refusal_seconds: list[float] = []
    is_stopping = threading.Event()
    with ThreadPoolExecutor(len(endpoints)) as executor:
        clients = [UnsteadyClient(endpoint, max_value_bytes, seed, refusal_seconds)
                   for seed, endpoint in enumerate(endpoints)]
        futures = [executor.submit(client.run_until, is_stopping) for client in clients]
        try:
            yield refusal_seconds
        finally:
            is_stopping.set()
    for future in futures:
        future.result()
