"""`idle_timeout` closes only clients that neither send nor read."""

import random
import signal
import socket
import time

import pytest

from support.fleet import make_tenant
from support.text_connection import TextConnection, format_store

IDLE_SECONDS = 2


@pytest.fixture
def endpoint_and_server(fleet):
    home = fleet.add_server("home", make_tenant("shop", "64MiB", idle_timeout=f"{IDLE_SECONDS}s"))
    fleet.start()
    return home.get_endpoint("shop"), home


def test_requests_that_arrive_during_a_pause_are_served(endpoint_and_server):
    endpoint, server = endpoint_and_server
    clients = [TextConnection(endpoint) for _ in range(8)]
    for client in clients:
        assert client.send_request(b"mn\r\n") == b"MN"
    server.pause()
    for client in clients:
        client.send_bytes(b"mn\r\n")
    time.sleep(IDLE_SECONDS + 0.5)
    server.send_signal(signal.SIGCONT)
    assert [client.read_line() for client in clients] == [b"MN"] * len(clients)


def test_client_that_reads_slowly_gets_its_whole_reply(endpoint_and_server):
    endpoint, _ = endpoint_and_server
    value = random.randbytes(1_000_000)
    assert TextConnection(endpoint).send_request(format_store(b"key", value)) == b"STORED"
    with socket.socket() as reader:
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        reader.settimeout(30)
        reader.connect(endpoint)
        reader.sendall(b"mg key v\r\n")
        expected = b"VA %d\r\n%s\r\n" % (len(value), value)
        reply = b""
        slow_end = time.monotonic() + IDLE_SECONDS + 1
        while len(reply) < len(expected) and (data := reader.recv(4096)):
            reply += data
            time.sleep(0.15 if time.monotonic() < slow_end else 0)
    assert len(reply) == len(expected) and reply == expected
