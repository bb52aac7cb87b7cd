"""What surrounds a migration: a memcached, and a TCP relay that stands for a proxy or for the network."""

import contextlib
import math
import os
import signal
import socket
import subprocess
import threading
import time

from pymemcache.client.base import Client

from support.fleet import HOST, TIMEOUT_SECONDS, Fleet, is_listening
from support.processes import start_process, wait_until
from support.text_connection import TextConnection, format_store

Endpoint = tuple[str, int]


class Memcached:
    """A context manager."""

    def __init__(self, fleet: Fleet, size_mib: int = 256, evicts: bool = True) -> None:
        self.endpoint = (HOST, fleet.reserve_port())
        self.address = f"{HOST}:{self.endpoint[1]}"
        self._size_mib = size_mib
        self._evicts = evicts
        self._process: subprocess.Popen | None = None
        self._last_token = 0

    def __enter__(self) -> "Memcached":
        self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill()

    def start(self) -> None:
        self._process = start_process("memcached", "-u", "root", "-l", HOST, "-p", self.endpoint[1], "-U", 0, "-t", 2,
                                      "-m", self._size_mib, *([] if self._evicts else ["-M"]))
        wait_until(lambda: is_listening(self.endpoint), "memcached")
        if self._last_token > 0:
            stores = format_store(b"token", b"", b" noreply") * self._last_token
            assert TextConnection(self.endpoint).send_request(stores + b"mn\r\n") == b"MN"

    def connect(self) -> Client:
        return Client(self.endpoint, default_noreply=False, no_delay=True, timeout=TIMEOUT_SECONDS)

    def kill_after_last_token(self) -> None:
        """The next start skips the CAS tokens issued so far. memcached repeats them, so an old `cas` could succeed."""
        self._last_token = int(TextConnection(self.endpoint).send_request(b"ms token 0 c\r\n\r\n").split(b" c")[1])
        self.kill()

    def kill(self) -> None:
        assert self._process is not None
        self._process.kill()
        self._process.wait()

    def pause(self) -> None:
        assert self._process is not None
        self._process.send_signal(signal.SIGSTOP)
        os.waitpid(self._process.pid, os.WUNTRACED)

    def resume(self) -> None:
        assert self._process is not None
        self._process.send_signal(signal.SIGCONT)


class Relay:
    """A context manager that forwards connections to `target`."""

    def __init__(self, target: Endpoint) -> None:
        self._target = target
        self._listener = socket.create_server((HOST, 0))
        self.address = f"{HOST}:{self._listener.getsockname()[1]}"
        self._lock = threading.Lock()
        self._connections: list[tuple[socket.socket, threading.Thread]] = []
        self._is_passing = threading.Event()
        self._is_passing.set()
        self._remaining_bytes = math.inf
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def __enter__(self) -> "Relay":
        return self

    def __exit__(self, *exception: object) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()
        self._is_passing.set()

    def set_passing(self, is_passing: bool) -> None:
        """While it is false, bytes are held back in both directions, and arrive later."""
        (self._is_passing.set if is_passing else self._is_passing.clear)()

    def stop_passing_after(self, byte_count: int) -> None:
        self._remaining_bytes = byte_count

    def is_passing(self) -> bool:
        return self._is_passing.is_set()

    def close_connections(self) -> None:
        """Returns once the target has executed what it has received, and has closed them too."""
        connections, self._connections = self._connections, []
        for upstream, _ in connections:
            with contextlib.suppress(OSError):
                upstream.shutdown(socket.SHUT_WR)
        for _, thread in connections:
            thread.join(TIMEOUT_SECONDS)
            assert not thread.is_alive(), "the target has not closed a connection"

    @contextlib.contextmanager
    def switch_target(self, target: Endpoint):
        """Within the block, neither target has a client."""
        with self._lock:
            self.close_connections()
            self._target = target
            yield

    def _accept_connections(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                client = self._listener.accept()[0]
                with self._lock:
                    upstream = self._connect_to_target()
                    thread = threading.Thread(target=self._relay_connection, args=(client, upstream), daemon=True)
                    thread.start()
                    self._connections.append((upstream, thread))

    def _connect_to_target(self) -> socket.socket:
        """Retries, since each client that is accepted and closed gives the history checker unanswered requests."""
        while True:
            try:
                return socket.create_connection(self._target)
            except OSError:
                if self._listener.fileno() < 0:
                    raise
                time.sleep(0.02)

    def _relay_connection(self, client: socket.socket, upstream: socket.socket) -> None:
        with client, upstream:
            sender = threading.Thread(target=self._forward_bytes, args=(client, upstream), daemon=True)
            sender.start()
            self._forward_bytes(upstream, client)
            with contextlib.suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)
            sender.join()

    def _forward_bytes(self, source: socket.socket, destination: socket.socket) -> None:
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 18):
                self._remaining_bytes -= len(data)
                if self._remaining_bytes < 0:
                    self._remaining_bytes = math.inf
                    self._is_passing.clear()
                self._is_passing.wait()
                with contextlib.suppress(OSError):  # The source is read to its end regardless.
                    destination.sendall(data)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_WR)
