"""Client connections continue across `memtide upgrade`, from any point of a request or a reply."""

import os
import select
import struct
from pathlib import Path

import pytest

from support.certificates import issue_certificate, make_client_context
from support.fleet import make_tenant
from support.moves import add_server, move_tenant
from support.processes import wait_until
from support.programs import upgrade_server
from support.text_connection import TextConnection, format_store
from support.values import compress_stored_values, make_incompressible_value

TRADING = {"lease_term": "20s"}  # A quarter of it is the validation's timeout.
LARGE_VALUE = make_incompressible_value("large", 900_000)
# More than the kernel buffers, so the server is within one of them.
UNREAD_REPLY_COUNT = 20


def format_binary_request(opcode, key=b"", extras=b"", value=b""):
    body = extras + key + value
    return struct.pack(">BBHBBHIIQ", 0x80, opcode, len(key), len(extras), 0, 0, len(body), 7, 0) + body


def format_hit(key, value):
    return b"VALUE %s 0 %d\r\n%s\r\n" % (key, len(value), value)


def test_requests_and_replies_continue_where_they_stopped(fleet, tmp_path):
    server = fleet.add_server("home", make_tenant("carts", "128MiB", unix_socket=str(tmp_path / "s")), trading=TRADING)
    fleet.start()
    client = server.connect("carts")
    client.set_many({"small": b"v", "large": LARGE_VALUE})
    token = client.gets("small")[1]
    small_hit = format_hit(b"small", b"v")
    exchanges = [  # The request, the offset of the upgrades in it, and the reply.
        (b"get small\r\n", 0, small_hit + b"END\r\n"),
        (b"get small\r\n", 6, small_hit + b"END\r\n"),
        (format_store(b"a", b"12345"), -4, b"STORED\r\n"),
        (format_store(b"b", LARGE_VALUE), 500_000, b"STORED\r\n"),
        (format_store(b"c", LARGE_VALUE), -1, b"STORED\r\n"),
        (format_store(b"d", bytes(2 << 20)), 500_000, b"SERVER_ERROR object too large for cache\r\n"),
        (b"get" + b" small" * 3000 + b"\r\n", 12_001, small_hit * 3000 + b"END\r\n"),
        (b"get" + b" large" * UNREAD_REPLY_COUNT + b"\r\nincr a 0 noreply\r\nmn\r\n", -1,
         format_hit(b"large", LARGE_VALUE) * UNREAD_REPLY_COUNT + b"END\r\nMN\r\n"),
        (format_binary_request(0x11, b"e", bytes(8), LARGE_VALUE) + format_binary_request(0x0A), 500_000,
         struct.pack(">BBHBBHIIQ", 0x81, 0x0A, 0, 0, 0, 0, 0, 7, 0)),
    ]
    open_exchanges = [(TextConnection(endpoint), *exchange) for exchange in exchanges
                      for endpoint in (server.get_endpoint("carts"), str(tmp_path / "s"))]
    for connection, request, offset, _ in open_exchanges:
        connection.send_bytes(request[:offset])
    observer = TextConnection(server.get_endpoint("carts"))
    wait_until(lambda: observer.get_statistic("curr_connections") == len(open_exchanges) + 2, "all accepts")

    process = Path(f"/proc/{server.process.pid}")
    for _ in range(2):
        assert upgrade_server(server)["connection_count"] == len(open_exchanges) + 2
    for connection, request, offset, reply in open_exchanges:
        connection.send_bytes(request[offset:])
        assert connection.read_bytes(len(reply)) == reply, request[:20]
        connection.close()
    assert client.get_many(list("abcde")) == {"a": b"12345", "b": LARGE_VALUE, "c": LARGE_VALUE, "e": LARGE_VALUE}
    assert client.cas("small", b"w", token)
    assert TextConnection(str(tmp_path / "s")).get_value(b"small") == b"w"

    def list_memory_files():
        links = [os.path.realpath(path) for path in (process / "fd").iterdir()]
        return [link for link in links if "memfd:" in link]

    assert len(list_memory_files()) == 1, "only the arena remains, so no later start can use the state"
    wait_until(lambda: not (process / f"task/{server.process.pid}/children").read_text(), "the end of all children")


def test_the_reply_of_a_large_compressed_value_continues(fleet):
    server = fleet.add_server("home", make_tenant("pages", "16MiB"), trading=TRADING)
    fleet.start()
    value = b"".join(b"<li>item %d</li>" % index for index in range(50_000))
    assert server.connect("pages").set("page", value)
    compress_stored_values(server, "pages")
    connection = TextConnection(server.get_endpoint("pages"))
    header = connection.send_request(b"get" + b" page" * UNREAD_REPLY_COUNT + b"\r\n") + b"\r\n"
    upgrade_server(server)
    reply = format_hit(b"page", value) * UNREAD_REPLY_COUNT + b"END\r\n"
    assert header + connection.read_bytes(len(reply) - len(header)) == reply


def test_logins_continue_and_tls_clients_reconnect(fleet, tmp_path):
    authority = issue_certificate(tmp_path, "authority", is_authority=True)
    certificate = issue_certificate(tmp_path, "server", issuer=authority)
    (tmp_path / "users").write_text("shop:secret\nanalyst:secret\n")
    server = fleet.add_server(
        "home", make_tenant("carts", "16MiB", password_file="users", read_only_users=["analyst"]),
        make_tenant("tokens", "16MiB", **certificate.get_tenant_keys()), trading=TRADING)
    fleet.start()
    writer, reader, anonymous = (TextConnection(server.get_endpoint("carts")) for _ in range(3))
    assert writer.send_request(format_store(b"login", b"shop secret")) == b"STORED"
    assert reader.send_request(format_store(b"login", b"analyst secret")) == b"STORED"
    secure = TextConnection(server.get_endpoint("tokens"), tls=make_client_context(authority))
    assert secure.send_request(format_store(b"k", b"token")) == b"STORED"

    upgrade_server(server)
    assert writer.send_request(format_store(b"k", b"cart")) == b"STORED"
    assert reader.send_request(format_store(b"k", b"none")) == b"CLIENT_ERROR this user is read-only"
    assert reader.get_value(b"k") == b"cart"
    assert anonymous.send_request(b"get k\r\n") == b"CLIENT_ERROR unauthenticated"
    assert secure.is_closed()
    assert TextConnection(server.get_endpoint("tokens"), tls=make_client_context(authority)).get_value(b"k") == b"token"


@pytest.mark.parametrize("command", ["upgrade", "move"])
def test_noreply_delete_on_a_closed_tls_connection_fails(fleet, tmp_path, command):
    authority = issue_certificate(tmp_path, "authority", is_authority=True)
    tls_keys = issue_certificate(tmp_path, "server", issuer=authority).get_tenant_keys()
    server = add_server(fleet, "home", make_tenant("tokens", "16MiB", **tls_keys))
    destination = add_server(fleet, "other", make_tenant("idle", "64MiB"))
    fleet.start()
    client = TextConnection(server.get_endpoint("tokens"), tls=make_client_context(authority))
    assert client.send_request(format_store(b"k", b"token")) == b"STORED"
    if command == "upgrade":
        upgrade_server(server)
    else:
        move_tenant("tokens", server, destination)
    poller = select.poll()
    poller.register(client.socket, select.POLLRDHUP)
    wait_until(lambda: poller.poll(0), "the end of the connection")
    with pytest.raises(OSError):
        client.send_bytes(b"delete k noreply\r\n")
