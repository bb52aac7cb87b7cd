"""Clients that close after their writes, and have not timed out, lose none of them."""

import os
import signal
import socket
import tempfile
import time

import pytest

from support.fleet import make_tenant
from support.processes import wait_until
from support.text_connection import TextConnection, format_store

IDLE_SECONDS = 1.2  # The server's pause timer has then stopped.
LONG_PAUSE_SECONDS = 0.08


@pytest.fixture
def path():
    with tempfile.TemporaryDirectory() as directory:
        yield f"{directory}/socket"


@pytest.fixture
def server(fleet, path):
    home = fleet.add_server("home", make_tenant("shop", "64MiB", unix_socket=path), node={"worker_threads": 3})
    fleet.start()
    return home


def connect_client(endpoint: tuple[str, int] | str) -> TextConnection:
    client = TextConnection(endpoint)
    assert client.send_request(b"mn\r\n") == b"MN"
    return client


def send_and_half_close(endpoint: tuple[str, int] | str, request: bytes) -> TextConnection:
    client = TextConnection(endpoint)
    client.send_bytes(request)
    client.socket.shutdown(socket.SHUT_WR)
    return client


def wait_for_closes(reader: TextConnection) -> None:
    wait_until(lambda: reader.get_statistic("curr_connections") == 1, "closed connections")


def test_idle_server_stores_the_sets_of_half_closed_unix_clients(server, path):
    time.sleep(IDLE_SECONDS)
    server.pause()  # So that both take part in one round.
    clients = [send_and_half_close(path, format_store(b"key", value)) for value in (b"first", b"second")]
    server.send_signal(signal.SIGCONT)
    assert [client.read_line() for client in clients] == [b"STORED"] * 2
    assert TextConnection(path).get_value(b"key") == b"second"


@pytest.mark.parametrize("delay_seconds", [LONG_PAUSE_SECONDS, IDLE_SECONDS])
def test_idle_server_stores_the_sets_of_half_closed_slow_readers(server, delay_seconds):
    endpoint = server.get_endpoint("shop")
    reader, value = TextConnection(endpoint), os.urandom(1_000_000)
    assert reader.send_request(format_store(b"large", value)) == b"STORED"

    def stores_both_sets() -> bool:
        time.sleep(IDLE_SECONDS)
        clients = [send_and_half_close(endpoint, b"mg large v\r\n" * 3 + format_store(b"key", b"x")) for _ in range(2)]
        time.sleep(delay_seconds)
        for client in clients:
            assert [client.read_meta_value() for _ in range(3)] == [value] * 3
        return [client.read_line() for client in clients] == [b"STORED"] * 2

    # A loaded machine can pause the server for real.
    assert any(stores_both_sets() for _ in range(5))


def test_earlier_pause_invalidates_no_noreply_set(server):
    endpoint = server.get_endpoint("shop")
    reader, clients = connect_client(endpoint), [connect_client(endpoint) for _ in range(2)]
    server.pause()
    for index, client in enumerate(clients):
        client.send_bytes(format_store(b"other%d" % index, b"x"))
    time.sleep(LONG_PAUSE_SECONDS)
    server.send_signal(signal.SIGCONT)
    assert [client.read_line() for client in clients] == [b"STORED"] * 2
    server.pause()
    for client, value in zip(clients, (b"first", b"second")):
        client.send_bytes(b"md absent q\r\n" + format_store(b"key", value, b" noreply"))
        client.close()
        time.sleep(LONG_PAUSE_SECONDS)
    server.send_signal(signal.SIGCONT)
    wait_for_closes(reader)
    assert reader.get_value(b"key") == b"second"


def test_consecutive_unix_clients_keep_the_last_value(server, path):
    reader = connect_client(path)
    for _ in range(300):
        later, earlier = connect_client(path), connect_client(path)
        earlier.send_bytes(format_store(b"key", b"old", b" noreply"))
        earlier.close()
        later.send_bytes(format_store(b"key", b"new", b" noreply"))
        later.socket.shutdown(socket.SHUT_WR)
        assert later.read_line() == b""
        later.close()
        assert reader.get_value(b"key") == b"new"


def test_unread_reply_does_not_drop_the_write_that_follows_it(server, path):
    """A send to a closed Unix socket fails at once."""
    reader = connect_client(path)
    keys = [b"key%d" % index for index in range(10)]
    clients = [connect_client(path) for _ in keys]
    server.pause()
    for client, key in zip(clients, keys):
        client.send_bytes(b"mn\r\n" + format_store(key, b"x", b" noreply"))
        client.close()
    server.send_signal(signal.SIGCONT)
    wait_for_closes(reader)
    assert [key for key in keys if reader.get_value(key) is None] == []


def test_unread_reply_does_not_drop_the_writes_of_later_turns(server, path):
    reader = connect_client(path)
    keys = [b"key%d" % index for index in range(2000)]
    client = connect_client(path)
    client.socket.shutdown(socket.SHUT_RD)
    client.send_bytes(b"mn\r\n")
    client.send_bytes(b"".join(format_store(key, b"x" * 200, b" noreply") for key in keys))
    client.close()
    wait_for_closes(reader)
    assert [key for key in keys if reader.get_value(key) is None] == []
