"""A tenant's old address across pauses and partitions."""

import itertools
import selectors
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from move.interrupted_moves import MovingFleet
from support.certificates import issue_certificate, make_client_context
from support.fleet import make_tenant, split_address
from support.moves import add_server, count_forwarded_connections, move_tenant, start_pair
from support.namespace import drop_packets
from support.processes import scale_timeout, wait_until
from support.text_connection import TextConnection, format_store

CLIENT_TIMEOUT_SECONDS = 0.05
LOGIN = format_store(b"auth", b"shop s3cret")


@contextmanager
def inject_fault(fault, source, destination):
    if fault == "partition":
        port = split_address(destination.peer_address)[1]
        with drop_packets(f"tcp dport {port}", f"tcp sport {port}"):
            yield
    else:
        server = source if fault == "paused source" else destination
        server.pause()
        yield
        server.send_signal(signal.SIGCONT)


class Writer:
    """A pooled connection is opened ahead of its write. Another sends its login and its write at once."""

    def __init__(self, endpoint, tls, has_login, is_pooled):
        self.open_connection = lambda: TextConnection(endpoint, tls=tls)
        self.login = LOGIN if has_login else b""
        self.connection = None
        if is_pooled:
            self.send_request(b"mn\r\n")
            assert self.read_reply() == b"MN"

    def send_request(self, request):
        self.connection = self.connection or self.open_connection()
        if self.connection.socket.family == socket.AF_UNIX:
            self.connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
        self.connection.send_bytes(self.login + request)

    def read_reply(self):
        assert not self.login or self.connection.read_line() == b"STORED"
        self.login = b""
        return self.connection.read_line()


def start_moved_tenant(fleet, socket_path, transport, has_login):
    tenant_keys, tls = {}, None
    if transport == "tls":
        authority = issue_certificate(fleet.directory, "authority", is_authority=True)
        tenant_keys = issue_certificate(fleet.directory, "server", issuer=authority).get_tenant_keys()
        tls = make_client_context(authority)
    if has_login:
        (fleet.directory / "passwords").write_text("shop:s3cret\n")
        tenant_keys["password_file"] = "passwords"
    source, destination = start_pair(fleet, unix_socket=socket_path, **tenant_keys)
    endpoint = socket_path if transport == "unix" else source.get_endpoint("carts")
    return source, destination, endpoint, move_tenant("carts", source, destination), tls


@pytest.mark.parametrize("has_login", [False, True], ids=["no login", "login"])
@pytest.mark.parametrize("transport", ["tcp", "tls", "unix"])
@pytest.mark.parametrize("fault", ["paused source", "paused destination",
                                   pytest.param("partition", marks=pytest.mark.own_network)])
def test_timed_out_write_never_replaces_its_retry(socket_path, fleet, fault, transport, has_login):
    source, destination, endpoint, new_endpoint, tls = start_moved_tenant(fleet, socket_path, transport, has_login)
    keys = []
    pooling = [(True, True)] if tls else [(True, True), (True, False), (False, True)]
    for value_bytes, is_closed, (is_first_pooled, is_retry_pooled) in itertools.product(
            (3, 300_000), (True, False), pooling):
        key = b"bytes=%d,closed=%d,pooled=%d%d" % (value_bytes, is_closed, is_first_pooled, is_retry_pooled)
        keys.append(key)
        retry, first = (Writer(endpoint, tls, has_login, is_pooled) for is_pooled in (is_retry_pooled, is_first_pooled))
        with inject_fault(fault, source, destination):
            first.send_request(format_store(key, b"o" * value_bytes))
            time.sleep(CLIENT_TIMEOUT_SECONDS)
            if is_closed:
                first.connection.close()
            retry.send_request(format_store(key, b"new"))
            time.sleep(CLIENT_TIMEOUT_SECONDS / 2)
        assert retry.read_reply() == b"STORED"
        assert is_closed or first.read_reply() == b"STORED"
        for writer in (first, retry):
            writer.connection.close()

    wait_until(lambda: count_forwarded_connections(source) == 0, "the end of the abandoned connections")
    reader = Writer(new_endpoint, tls, has_login, is_pooled=True).connection
    assert [key for key in keys if reader.get_value(key) not in (b"new", None)] == []


@pytest.mark.parametrize("transport, is_pooled", [("tls", True), ("tcp", False), ("unix", False)])
def test_noreply_delete_before_a_close_takes_effect_after_a_pause(socket_path, fleet, transport, is_pooled):
    source, destination, endpoint, _, tls = start_moved_tenant(fleet, socket_path, transport, has_login=True)
    reader = Writer(endpoint, tls, has_login=True, is_pooled=True).connection
    assert reader.send_request(format_store(b"cart", b"1")) == b"STORED"
    writer = Writer(endpoint, tls, has_login=True, is_pooled=is_pooled)
    with inject_fault("paused source", source, destination):
        writer.send_request(b"delete cart noreply\r\n")
        writer.connection.close()
        time.sleep(CLIENT_TIMEOUT_SECONDS)
    assert reader.send_request(b"delete cart\r\n") == b"NOT_FOUND"


def test_writes_keep_their_order_after_a_move_back_to_a_restarted_source(fleet):
    source, destination = start_pair(fleet)
    endpoint = source.get_endpoint("carts")
    move_tenant("carts", source, destination)
    source.restart()
    fleet.wait_until_joined()
    clients = [Writer(endpoint, None, has_login=False, is_pooled=True).connection for _ in range(2)]
    move_tenant("carts", destination, source)
    for first, second in (clients, clients[::-1]) * 3:
        with inject_fault("paused source", source, destination):
            for client, value in ((first, b"old"), (second, b"new")):
                client.send_bytes(format_store(b"cart", value))
                time.sleep(CLIENT_TIMEOUT_SECONDS)
        assert first.read_line() == second.read_line() == b"STORED"
        assert second.get_value(b"cart") == b"new"


@pytest.mark.parametrize("transport", ["tcp", "unix"])
def test_write_that_a_move_back_holds_precedes_its_retry(socket_path, fleet, transport):
    # With two workers, one that is descheduled for the timeout would reorder the writes without a move.
    source = add_server(fleet, "a", make_tenant("carts", "32MiB", unix_socket=socket_path), worker_threads=1)
    destination = add_server(fleet, "b", worker_threads=1)
    fleet.start()
    endpoint = socket_path if transport == "unix" else source.get_endpoint("carts")
    move_tenant("carts", source, destination)
    # The return of the idle connections makes the move's pause longer than the timeout.
    retry, first, *idle_clients = [Writer(endpoint, None, has_login=False, is_pooled=True).connection
                                   for _ in range(600)]
    with ThreadPoolExecutor() as executor, selectors.DefaultSelector() as selector:
        selector.register(first.socket, selectors.EVENT_READ)
        move = executor.submit(move_tenant, "carts", destination, source)
        first.send_bytes(format_store(b"cart", b"old"))
        while selector.select(CLIENT_TIMEOUT_SECONDS) and not move.done():
            assert first.read_line() == b"STORED"
            first.send_bytes(format_store(b"cart", b"old"))
        assert retry.send_request(format_store(b"cart", b"new")) == first.read_line() == b"STORED"
        move.result()
    assert retry.get_value(b"cart") == b"new"
    for client in idle_clients:
        client.close()


class ReorderedWrites(AssertionError):
    pass


@pytest.mark.parametrize("is_pooled", [False, pytest.param(True, marks=pytest.mark.xfail(
    strict=True, raises=ReorderedWrites, reason="only a connection's first packet can be dated"))])
def test_half_closed_retry_follows_an_open_write_of_a_pause(fleet, is_pooled):
    source, destination = start_pair(fleet)
    endpoint = source.get_endpoint("carts")
    move_tenant("carts", source, destination)
    first = Writer(endpoint, None, has_login=False, is_pooled=True)
    retry = Writer(endpoint, None, has_login=False, is_pooled=is_pooled)
    with inject_fault("paused source", source, destination):
        first.send_request(b"ma counter N0 J0 v\r\n")
        time.sleep(2 * CLIENT_TIMEOUT_SECONDS)
        retry.send_request(b"ma counter N0 J0 v\r\n")
        retry.connection.socket.shutdown(socket.SHUT_WR)
    counts = [int(writer.connection.read_meta_value()) for writer in (first, retry)]
    assert sorted(counts) == [0, 1]
    if counts != [0, 1]:
        raise ReorderedWrites


@pytest.mark.xfail(strict=True, raises=ReorderedWrites, reason="only the first queued Unix connection can be dated")
def test_write_of_a_queued_unix_connection_precedes_a_later_one(socket_path, fleet):
    source, destination = start_pair(fleet, unix_socket=socket_path)
    move_tenant("carts", source, destination)
    retry = Writer(socket_path, None, has_login=False, is_pooled=True).connection
    with inject_fault("paused source", source, destination):
        queued = [TextConnection(socket_path) for _ in range(2)]
        for client, value in ((queued[1], b"old"), (retry, b"new")):
            client.send_bytes(format_store(b"cart", value))
            time.sleep(CLIENT_TIMEOUT_SECONDS)
    assert queued[1].read_line() == retry.read_line() == b"STORED"
    if retry.get_value(b"cart") != b"new":
        raise ReorderedWrites


@pytest.mark.xfail(strict=False, raises=ReorderedWrites, reason="the backlog would not drain at one write a round trip")
def test_dense_writes_of_a_pause_keep_their_order_on_a_slow_link(tmp_path):
    with MovingFleet(tmp_path, lease_term_seconds=20) as fleet:
        fleet.start()
        source, destination = fleet.servers[:2]
        assert fleet.try_move(source, destination)
        clients = [Writer(source.get_endpoint("carts"), None, has_login=False, is_pooled=True).connection
                   for _ in range(60)]
        with fleet.proxy.inject_fault(fleet.get_inbound_links(destination), delay_ms=20):
            with inject_fault("paused source", source, destination):
                for client in reversed(clients):
                    client.send_bytes(b"ma counter N0 J0 v\r\n")
                    time.sleep(0.01)
            counts = [int(client.read_meta_value()) for client in reversed(clients)]
    assert sorted(counts) == list(range(len(clients)))
    if counts != sorted(counts):
        raise ReorderedWrites


def run_gets(endpoint, clients, timeout):
    """Each client sends a get, and closes unless its reply arrives in time. Returns whether all have."""
    with selectors.DefaultSelector() as selector:
        for index, client in enumerate(clients):
            clients[index] = client = client or socket.create_connection(endpoint)
            client.sendall(b"get cart\r\n")
            selector.register(client, selectors.EVENT_READ, index)
        deadline = time.monotonic() + timeout
        while selector.get_map() and (events := selector.select(deadline - time.monotonic())):
            for event, _ in events:
                assert event.fileobj.recv(100) == b"END\r\n"
                selector.unregister(event.fileobj)
        for event in selector.get_map().values():
            event.fileobj.close()
            clients[event.data] = None
    return all(clients)


@pytest.mark.parametrize("fault", ["paused source", "paused destination"])
def test_old_address_recovers_from_a_pause_with_clients_that_time_out_and_reconnect(fleet, fault):
    source, destination = start_pair(fleet)
    endpoint, clients, timeout = source.get_endpoint("carts"), [None] * 200, scale_timeout(1) / 2
    move_tenant("carts", source, destination)
    assert run_gets(endpoint, clients, scale_timeout(60))
    with inject_fault(fault, source, destination):
        for _ in range(4):
            assert not run_gets(endpoint, clients, 0.5)
    wait_until(lambda: run_gets(endpoint, clients, timeout), "a round without a timeout")


class SerializedCloses(AssertionError):
    pass


@pytest.mark.xfail(strict=True, raises=SerializedCloses, reason="each close with bytes waits for the previous one")
def test_clients_that_quit_do_not_cost_a_round_trip_each(tmp_path):
    client_count, delay_milliseconds = 50, 20
    with MovingFleet(tmp_path, lease_term_seconds=20) as fleet:
        fleet.start()
        source, destination = fleet.servers[:2]
        assert fleet.try_move(source, destination)
        reader, *clients = [Writer(source.get_endpoint("carts"), None, has_login=False, is_pooled=True).connection
                            for _ in range(client_count + 1)]
        with fleet.proxy.inject_fault(fleet.get_inbound_links(destination), delay_ms=delay_milliseconds):
            start_time = time.monotonic()
            with inject_fault("paused source", source, destination):
                for client in clients:
                    client.send_bytes(b"quit\r\n")
                    client.close()
            assert reader.send_request(b"mn\r\n") == b"MN"
            if time.monotonic() - start_time > client_count * delay_milliseconds / 1000 / 2:
                raise SerializedCloses
