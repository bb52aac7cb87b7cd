"""`max_client_bandwidth` delays a tenant's replies, and loses none. The times are lower bounds only."""

import os
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.certificates import make_client_context
from support.fleet import make_tenant
from support.processes import wait_until
from support.remote_tenant import RemoteTenant
from support.text_connection import TextConnection, format_store

BURST_BYTES = 64 * 1024


@pytest.mark.parametrize("uses_tls", [False, True])
def test_connections_share_the_rate_without_errors(fleet, authority, server_certificate, uses_tls):
    tls_keys = server_certificate.get_tenant_keys() if uses_tls else {}
    server = fleet.add_server("home", make_tenant("sale", "64MiB", max_buffered="4MiB", **tls_keys))
    fleet.start()
    context = make_client_context(authority) if uses_tls else None
    clients = [TextConnection(server.get_endpoint("sale"), tls=context) for _ in range(40)]
    values = {b"small": os.urandom(100), b"medium": os.urandom(30_000), b"large": os.urandom(200_000),
              b"text": b"compressible " * 10_000}
    for key, value in values.items():
        assert clients[0].send_request(format_store(key, value)) == b"STORED"
    server.get_tenant_config("sale")["max_client_bandwidth"] = "4MB/s"
    server.apply_config()

    def read_values(client):
        client.send_bytes(b"".join(b"mg %s v\r\n" % key for key in values))
        return [client.read_value(int(client.read_line().split()[1])) for _ in values]

    start_time = time.monotonic()
    with ThreadPoolExecutor(len(clients)) as pool:
        assert all(result == list(values.values()) for result in pool.map(read_values, clients))
    reply_bytes = len(clients) * sum(map(len, values.values()))
    assert time.monotonic() - start_time > (reply_bytes - BURST_BYTES) / (4 * 2**20)


def test_paced_tenant_delays_no_other_and_a_reload_ends_its_wait(fleet):
    server = fleet.add_server("home", make_tenant("sale", "64MiB", max_client_bandwidth="16KiB/s"),
                              make_tenant("checkout", "64MiB"), node={"worker_threads": 1})
    fleet.start()
    value = os.urandom(1_000_000)
    assert server.connect("sale").set("key", value) and server.connect("checkout").set("key", value)
    waiting, leaving = (TextConnection(server.get_endpoint("sale")) for _ in range(2))
    for client in (waiting, leaving):
        client.send_bytes(b"mg key v\r\n" * 10)  # Each would take ten minutes.
    assert waiting.read_line() == b"VA 1000000"
    leaving.close()
    assert server.connect("checkout").get("key") == value
    wait_until(lambda: server.get_metric("tenant_connections", "sale") == 1, "the close of a paced connection")
    del server.get_tenant_config("sale")["max_client_bandwidth"]
    server.apply_config()
    assert waiting.read_value(len(value)) == value
    assert waiting.read_bytes(9 * (len(value) + 14)) == (b"VA 1000000\r\n" + value + b"\r\n") * 9


def test_wait_for_the_rate_is_not_idle_time(fleet):
    server = fleet.add_server("home", make_tenant("sale", "64MiB", max_client_bandwidth="16KiB/s", idle_timeout="1s"))
    fleet.start()
    value = os.urandom(16_000)
    assert server.connect("sale").set("key", value)
    clients = []
    for _ in range(12):
        clients.append(TextConnection(server.get_endpoint("sale")))
        clients[-1].send_bytes(b"mg key v\r\n")
    for client in clients:
        assert client.read_line() == b"VA 16000" and client.read_value(len(value)) == value


def start_paced_server(fleet):
    """Returns a server whose tenant "sale" needs a quarter of a second for four replies of the key "page"."""
    server = fleet.add_server("home", make_tenant("sale", "64MiB", max_client_bandwidth="64KiB/s"))
    fleet.start()
    assert server.connect("sale").set("page", os.urandom(4000))
    return server


def test_retry_follows_a_write_that_was_abandoned_behind_a_paced_reply(fleet):
    server = start_paced_server(fleet)
    abandoning, retrying, *readers = (TextConnection(server.get_endpoint("sale")) for _ in range(72))
    for reader in readers:
        reader.send_bytes(b"mg page v\r\n")
    wait_until(lambda: server.get_metric("tenant_hits_total", "sale") == len(readers), "a queue of 3 s")
    abandoning.send_bytes(b"mg absent v\r\n")
    wait_until(lambda: server.get_metric("tenant_misses_total", "sale") == 1, "a paced reply")
    abandoning.send_bytes(format_store(b"key", b"old") * 2)
    abandoning.close()
    assert retrying.send_request(format_store(b"key", b"new")) == b"STORED"
    wait_until(lambda: server.get_metric("tenant_connections", "sale") <= len(readers) + 1, "the closed connection")
    assert retrying.get_value(b"key") == b"new"


def test_paced_replies_of_a_half_closed_client_delay_no_write_until_their_end(fleet):
    server = start_paced_server(fleet)
    half_closed = TextConnection(server.get_endpoint("sale"))
    half_closed.send_bytes(b"mg page v\r\n" * 5000 + format_store(b"key", b"old"))  # They take five minutes.
    half_closed.socket.shutdown(socket.SHUT_WR)
    assert half_closed.read_line() == b"VA 4000"
    assert server.connect("sale").set("key", b"new")


def test_paced_get_reads_its_borrowed_item_once(fleet):
    """The surge's unsent replies make memory scarce, so each turn first waits for the rate."""
    tenant = RemoteTenant(fleet, max_client_bandwidth="20MiB/s", max_buffered="4MiB")
    items = list(tenant.store_remote_items().items())[:20]
    reader = TextConnection(tenant.endpoint)
    assert reader.send_request(format_store(b"page", os.urandom(4000))) == b"STORED"
    stop_event = threading.Event()

    def run_surge() -> None:
        connection = TextConnection(tenant.endpoint)
        while not stop_event.is_set():
            connection.peek_values([b"page"] * 250)

    with ThreadPoolExecutor(16) as executor:
        surges = [executor.submit(run_surge) for _ in range(16)]
        try:
            wait_until(lambda: reader.get_statistic("memtide_buffered_bytes") > 512 * 1024, "unsent replies")
            initial_bytes = tenant.lender.get_metric("page_server_read_bytes_total")
            assert [reader.peek_value(key.encode()) for key, _ in items] == [value for _, value in items]
            read_bytes = tenant.lender.get_metric("page_server_read_bytes_total") - initial_bytes
        finally:
            stop_event.set()
        for surge in surges:
            surge.result()
    assert 0 < read_bytes < 1.5 * sum(len(value) for _, value in items)
