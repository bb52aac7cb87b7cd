"""`read_only_users` and `allow_flush` in the text, meta and binary protocols."""

import struct

import pytest

from support.fleet import make_tenant
from support.processes import run_memtide, wait_until
from support.text_connection import TextConnection, format_store

REFUSAL = b"CLIENT_ERROR this user is read-only"
BINARY_HEADER = struct.Struct("!BBHBBHIIQ")
BINARY_REFUSAL = 0x20
TEXT_WRITES = [
    *(format_store(key, value, command=command) for command in (b"set", b"add", b"replace", b"append", b"prepend")
      for key in (b"key", b"new") for value in (b"", b"2")),
    format_store(b"key", b"2", b" 1", b"cas"), format_store(b"key", b"v" * 900_000),
    format_store(b"key", b"v" * 2_000_000), b"incr key 1\r\n", b"decr key 1\r\n", b"touch key -1\r\n",
    b"delete key\r\n", b"gat -1 key new key\r\n", b"gats -1 key\r\n", b"gat -1" + b" key" * 5000 + b"\r\n",
    b"flush_all\r\n", b"flush_all 1\r\n", b"stats reset\r\n", b"ms key 1\r\n2\r\n", b"ms key 1 q MA\r\n2\r\n",
    b"ms key 0\r\n\r\n", b"md key\r\n", b"md key q I\r\n", b"md key x\r\n", b"ma key\r\n", b"ma new N0 q\r\n",
    b"mg key T-1\r\n", b"mg new N30 q\r\n", b"mg key R99999\r\n"]
# The opcodes of each shape of request, with its extras and its value.
BINARY_WRITES = [((0x01, 0x02, 0x03, 0x11, 0x12, 0x13), bytes(8), b"2"), ((0x01,), bytes(8), b""),
                 ((0x01,), bytes(8), b"v" * 2_000_000), ((0x0e, 0x0f, 0x19, 0x1a), b"", b"2"), ((0x04, 0x14), b"", b""),
                 ((0x05, 0x06, 0x15, 0x16), struct.pack("!QQI", 1, 0, 0), b""),
                 ((0x1c, 0x1d, 0x1e, 0x23, 0x24), struct.pack("!I", 5), b"")]


@pytest.fixture
def server(fleet):
    (fleet.directory / "passwords").write_text("shop:secret\nanalyst:secret\n")
    home = fleet.add_server("home", make_tenant("carts", "16MiB", password_file="passwords"))
    fleet.start()
    return home


def log_in(server, user):
    connection = TextConnection(server.get_endpoint("carts"))
    assert connection.send_request(format_store(b"login", user + b" secret")) == b"STORED"
    return connection


def send_binary_request(connection, opcode, key=b"", extras=b"", value=b""):
    """Returns the status and the body of the response."""
    body = extras + key + value
    connection.send_bytes(BINARY_HEADER.pack(0x80, opcode, len(key), len(extras), 0, 0, len(body), 77, 0) + body)
    _, response_opcode, _, _, _, status, body_bytes, opaque, _ = BINARY_HEADER.unpack(connection.read_bytes(24))
    assert (response_opcode, opaque) == (opcode, 77)
    return status, connection.read_bytes(body_bytes)


def log_in_with_sasl(connection, user):
    assert send_binary_request(connection, 0x21, b"PLAIN", value=b"\0%s\0secret" % user)[0] == 0
    return connection


def update_tenant(server, **keys):
    server.get_tenant_config("carts").update(keys)
    server.apply_config()


@pytest.fixture
def writer(server):
    """Stores a key, and asserts after the test that nothing has changed."""
    connection = log_in(server, b"shop")
    assert connection.send_request(format_store(b"key", b"1")) == b"STORED"
    description = connection.send_request(b"mg key c t s f\r\n")
    yield connection
    assert connection.send_request(b"mg key c t s f\r\n") == description
    assert [connection.get_statistic(name) for name in ("curr_items", "cmd_set", "cmd_flush")] == [1, 1, 0]


def test_read_only_user_changes_nothing_with_text_and_meta_commands(server, writer):
    opened_before = log_in(server, b"analyst")
    update_tenant(server, read_only_users=["analyst"])
    for reader in (opened_before, log_in(server, b"analyst")):
        for request in TEXT_WRITES:
            assert reader.send_request(request + b"mn\r\n") == REFUSAL, request[:30]
            assert reader.read_line() == b"MN", request[:30]
        assert reader.send_request(format_store(b"key", b"2", b" noreply") + b"delete key noreply\r\nmn\r\n") == b"MN"
        assert reader.get_value(b"key") == b"1"
        assert reader.send_request(b"get new\r\n") == b"END"
        assert reader.send_request(b"me key\r\n").startswith(b"ME key")
        assert reader.get_statistic("curr_items") == 1


def test_read_only_user_changes_nothing_with_binary_commands(server, writer):
    reader = log_in_with_sasl(TextConnection(server.get_endpoint("carts")), b"analyst")
    update_tenant(server, read_only_users=["analyst"])
    for opcodes, extras, value in BINARY_WRITES:
        for opcode in opcodes:
            assert send_binary_request(reader, opcode, b"key", extras, value) == (BINARY_REFUSAL, REFUSAL[13:])
    for opcode, key in [(0x08, b""), (0x18, b""), (0x10, b"reset")]:
        assert send_binary_request(reader, opcode, key)[0] == BINARY_REFUSAL
    assert send_binary_request(reader, 0x00, b"key") == (0, bytes(4) + b"1")
    log_in_with_sasl(reader, b"shop")
    assert send_binary_request(reader, 0x04, b"absent")[0] == 0x01


def test_reload_refuses_a_value_that_is_still_arriving(server, writer):
    reader = log_in(server, b"analyst")
    request = format_store(b"key", b"v" * 900_000)
    reader.send_bytes(request[:500_000])
    wait_until(lambda: writer.get_statistic("bytes_read") > 500_000, "the first part")
    update_tenant(server, read_only_users=["analyst"])
    assert reader.send_request(request[500_000:]) == REFUSAL
    assert reader.get_value(b"key") == b"1"


def test_read_only_user_takes_no_right_to_refill(server):
    update_tenant(server, read_only_users=["analyst"], miss_wait="10s")
    reader, writer = log_in(server, b"analyst"), log_in(server, b"shop")
    assert writer.send_request(format_store(b"key", b"1")) == b"STORED"
    assert writer.send_request(b"md key I\r\n") == b"HD"
    assert reader.send_request(b"mg key\r\n") == b"HD X"
    assert sorted(writer.send_request(b"mg key\r\n").split()) == [b"HD", b"W", b"X"]
    assert reader.get_value(b"absent") is None and writer.get_value(b"absent") is None
    assert writer.get_statistic("memtide_miss_waits") == 0


def test_reload_restores_the_rights(server):
    update_tenant(server, read_only_users=["analyst"], allow_flush=False)
    reader = log_in(server, b"analyst")
    update_tenant(server, read_only_users=[], allow_flush=True)
    assert reader.send_request(format_store(b"key", b"2")) == b"STORED"
    assert reader.send_request(b"flush_all\r\n") == b"OK"


def test_allow_flush_refuses_every_flush(server, writer):
    binary = log_in_with_sasl(TextConnection(server.get_endpoint("carts")), b"shop")
    update_tenant(server, allow_flush=False)
    for request in (b"flush_all\r\n", b"flush_all 1\r\n", b"flush_all noreply\r\nflush_all -1\r\n"):
        assert writer.send_request(request) == b"CLIENT_ERROR flush_all not allowed"
    for opcode, extras in [(0x08, b""), (0x18, b""), (0x08, struct.pack("!I", 1))]:
        assert send_binary_request(binary, opcode, extras=extras) == (BINARY_REFUSAL, b"flush_all not allowed")


def test_misspelled_read_only_user_is_an_error(server):
    server.get_tenant_config("carts")["read_only_users"] = ["anlyst"]
    server.write_config()
    assert '"anlyst" is not in' in run_memtide("check-config", server.config_path, expected_code=2).stderr
