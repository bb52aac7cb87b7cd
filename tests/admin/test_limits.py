"""The admin interface and its clients, with callers and members that exceed a limit or do not answer."""

import http.client
import json
import signal
import socket
import threading
import time
from contextlib import ExitStack, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

from support.fleet import TIMEOUT_SECONDS, make_tenant, split_address
from support.namespace import replace_hosts_file, start_silent_name_server
from support.processes import run_memtide


def start_servers(fleet, *names):
    for name in names:
        fleet.add_server(name, make_tenant("shop", "8MiB"))
    fleet.start()
    return fleet.servers


def connect_admin(server):
    return socket.create_connection(split_address(server.admin_address), TIMEOUT_SECONDS)


@contextmanager
def serve_document(address, body):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body.encode())

    with HTTPServer(split_address(address), Handler) as http_server:
        threading.Thread(target=http_server.serve_forever).start()
        try:
            yield
        finally:
            http_server.shutdown()


@pytest.mark.parametrize("prefix", [b"1;", b"0\r\nTrailer: "], ids=["chunk_header", "trailer"])
def test_an_endless_line_in_a_chunked_body_is_refused(fleet, prefix):
    server, = start_servers(fleet, "a")
    with connect_admin(server) as connection:
        connection.sendall(b"GET /healthz HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n" + prefix)
        with suppress(ConnectionError):
            connection.sendall(b"a" * 40_000)
        assert b" 413 " in connection.recv(100)
    assert server.is_healthy()


@pytest.mark.parametrize("body", ['{"incarnation":' + "[" * 200_000 + "]" * 200_000 + "}", '{"status": "ok"}'],
                         ids=["nested", "foreign"])
def test_another_program_at_a_stopped_members_address_is_ignored(fleet, body):
    server, member = start_servers(fleet, "a", "b")
    member.stop()
    with serve_document(member.admin_address, body):
        for document in (server.get_json("/v1/fleet"), json.loads(server.run_command("status", "--json").stdout)):
            assert "b" in [absent["node"] for absent in document["stopped"] + document["unreachable"]]


def test_idle_connections_do_not_close_one_that_waits_for_its_response(fleet):
    server, member = start_servers(fleet, "a", "b")
    member.kill()
    with socket.create_server(split_address(member.admin_address)) as listener, ExitStack() as stack:
        listener.settimeout(TIMEOUT_SECONDS)
        request = stack.enter_context(connect_admin(server))
        request.sendall(b"GET /v1/trades?node=b HTTP/1.1\r\n\r\n")
        with listener.accept()[0]:  # The server is now forwarding the request.
            idle_connections = [stack.enter_context(connect_admin(server)) for _ in range(70)]
            assert idle_connections[0].recv(1) == b""
        assert b" 502 " in request.recv(100)


def test_calls_to_a_silent_server_delay_no_other_request(fleet):
    server, silent, _ = start_servers(fleet, "a", "b", "c")
    silent.pause()
    with ExitStack() as stack:
        requests = [stack.enter_context(connect_admin(server)) for _ in range(30)]
        for request in requests:
            request.sendall(b"GET /v1/trades?node=b HTTP/1.1\r\n\r\n")
        start_time = time.monotonic()
        assert "trades" in server.get_json("/v1/trades?node=c")
        assert [absent["node"] for absent in server.get_json("/v1/fleet")["unreachable"]] == ["b"]
        assert time.monotonic() - start_time < 30, "the timeouts of 1.5 s have added up"
        assert not any(b" 200 " in request.recv(100) for request in requests)
    silent.send_signal(signal.SIGCONT)


@pytest.mark.own_network
def test_a_host_name_of_a_loopback_address_refuses_a_foreign_host_header(fleet):
    replace_hosts_file(fleet.directory, {"localhost": ["127.0.0.1"], "cache-017": ["127.0.1.1"]})
    server = fleet.add_server("a", make_tenant("shop", "8MiB"), node={"admin_listen": "cache-017:7401"})
    fleet.start()
    assert server.send_request("/v1/status")[0] == http.client.OK
    assert server.send_request("/v1/status", headers={"Host": "rebound.example:7401"})[0] == 421


@pytest.mark.own_network
def test_the_timeout_includes_the_lookup_of_a_host_name(tmp_path):
    with start_silent_name_server(tmp_path):
        result = run_memtide("status", "--admin", "cache.test:7401", "--timeout", "200ms", expected_code=2)
    assert "did not resolve within" in result.stderr
