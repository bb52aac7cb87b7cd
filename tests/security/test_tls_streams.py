"""Requests and replies over TLS, and clients that stall, send garbage or abandon their writes."""

import ctypes
import ctypes.util
import random
import select
import signal
import socket
import ssl
import struct
import time
from contextlib import contextmanager, suppress

import pytest

from support.certificates import make_client_context
from support.fleet import TIMEOUT_SECONDS, make_tenant
from support.processes import wait_until
from support.remote_tenant import RemoteTenant
from support.text_connection import TextConnection, format_store


class ManualTlsClient:
    """A client whose test decides when its ciphertext is sent."""

    def __init__(self, endpoint, context):
        self.socket = socket.create_connection(endpoint, TIMEOUT_SECONDS)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._input, self._output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.tls = context.wrap_bio(self._input, self._output, server_hostname=endpoint[0])

    def call_until_complete(self, function):
        """Leaves the output of the last call unsent."""
        while True:
            with suppress(ssl.SSLWantReadError):
                return function()
            self.socket.sendall(self._output.read())
            self._input.write(received := self.socket.recv(65536))
            assert received, "the server has closed the connection"

    def encrypt(self, *records: bytes, closes: bool = False) -> bytes:
        """With TLS 1.3, the first result starts with the end of the handshake."""
        self.call_until_complete(self.tls.do_handshake)
        for record in records:
            self.tls.write(record)
        if closes:
            with suppress(ssl.SSLWantReadError):
                self.tls.unwrap()
        return self._output.read()

    def make_hello(self) -> bytes:
        with suppress(ssl.SSLWantReadError):
            self.tls.do_handshake()
        return self._output.read()

    def read_bytes(self, byte_count: int) -> bytes:
        plaintext = b""
        while len(plaintext) < byte_count:
            plaintext += self.call_until_complete(self.tls.read)
        return plaintext


@contextmanager
def connect_with_libssl(endpoint):
    """Yields the library and an SSL pointer, since the module ssl cannot update keys."""
    library = ctypes.CDLL(ctypes.util.find_library("ssl"))
    for function in (library.TLS_client_method, library.SSL_CTX_new, library.SSL_new):
        function.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.SSL_CTX_new(ctypes.c_void_p(library.TLS_client_method())))
    connection = ctypes.c_void_p(library.SSL_new(context))
    with socket.create_connection(endpoint) as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, struct.pack("ll", int(TIMEOUT_SECONDS), 0))
        library.SSL_set_fd(connection, client.fileno())
        assert library.SSL_connect(connection) == 1
        yield library, connection
    library.SSL_free(connection)
    library.SSL_CTX_free(context)


def read_until_closed(client: socket.socket) -> bytes:
    received = b""
    with suppress(ConnectionResetError):
        while part := client.recv(65536):
            received += part
    return received


def test_values_of_all_sizes_survive_a_pipeline_and_a_quit(start_tls_server, client_context):
    endpoint = start_tls_server(max_value_size="8MiB").get_endpoint("carts")
    generator = random.Random(1)
    sizes = [0, 1, 4000, 16383, 16384, 16385, 70_000, 500_000, 5_000_000, *generator.choices(range(40_000), k=100)]
    values = {b"key%d" % index: generator.randbytes(size) for index, size in enumerate(sizes)}
    values[b"text"] = b"compressible " * 70_000
    client = TextConnection(endpoint, tls=client_context)
    client.send_bytes(b"".join(format_store(key, value, b" noreply") for key, value in values.items()))
    client.send_bytes(b"".join(b"mg %s v\r\n" % key for key in values) + b"quit\r\n")
    for value in values.values():
        assert client.read_line() == b"VA %d" % len(value)
        assert client.read_value(len(value)) == value
    client.socket.suppress_ragged_eofs = False  # The end must be a close_notify.
    assert client.read_line() == b""


def test_records_may_be_tiny_and_arrive_in_pieces(start_tls_server, client_context):
    client = ManualTlsClient(start_tls_server().get_endpoint("carts"), client_context)
    for byte in client.make_hello():
        client.socket.sendall(bytes([byte]))
    value = random.Random(1).randbytes(300_000)
    request = format_store(b"key", value) + b"mn\r\n" * 1000 + b"mg key v\r\n"
    ciphertext = client.encrypt(*(request[offset:offset + 7] for offset in range(0, len(request), 7)))
    for byte in ciphertext[:200]:
        client.socket.sendall(bytes([byte]))
    client.socket.sendall(ciphertext[200:])
    expected = b"STORED\r\n" + b"MN\r\n" * 1000 + b"VA 300000\r\n" + value + b"\r\n"
    assert client.read_bytes(len(expected)) == expected


@pytest.mark.parametrize("fragment_bytes", [3, 100])
def test_client_hello_may_span_records_that_arrive_apart(start_tls_server, client_context, fragment_bytes):
    client = ManualTlsClient(start_tls_server().get_endpoint("carts"), client_context)
    hello = client.make_hello()
    for fragment in (hello[5:5 + fragment_bytes], hello[5 + fragment_bytes:]):
        client.socket.sendall(hello[:3] + struct.pack(">H", len(fragment)) + fragment)
        time.sleep(0.2)
    client.socket.sendall(client.encrypt(b"mn\r\n"))
    assert client.read_bytes(4) == b"MN\r\n"


@pytest.mark.parametrize("update_count, expected_reply", [(5, b"MN\r\n"), (1000, b"")])
def test_client_may_request_a_limited_number_of_key_updates_between_replies(start_tls_server, update_count,
                                                                            expected_reply):
    request = format_store(b"key", b"v" * 16_000, b" noreply")  # Keeps the updates of one read below their limit.
    with connect_with_libssl(start_tls_server().get_endpoint("carts")) as (library, connection):
        for _ in range(update_count):
            library.SSL_key_update(connection, 1)  # SSL_KEY_UPDATE_REQUESTED
            library.SSL_write(connection, request, len(request))
        library.SSL_write(connection, b"mn\r\n", 4)
        reply = ctypes.create_string_buffer(16)
        library.SSL_read(connection, reply, len(reply))
        assert reply.value == expected_reply


def test_client_that_never_reads_loses_no_write(start_tls_server, client_context):
    endpoint = start_tls_server().get_endpoint("carts")
    writer = TextConnection(endpoint, tls=client_context)
    writer.send_bytes(b"".join(format_store(b"key%d" % index, b"v" * 10_000, b" noreply") for index in range(1000)))
    writer.close()
    reader = TextConnection(endpoint, tls=client_context)
    wait_until(lambda: reader.get_statistic("curr_items") == 1000, "all items")


@pytest.mark.parametrize("ending", ["close_notify", "altered_record", "partial_record"])
def test_stream_ends_after_its_valid_requests(start_tls_server, client_context, ending):
    endpoint = start_tls_server().get_endpoint("carts")
    client = ManualTlsClient(endpoint, client_context)
    ciphertext = client.encrypt(format_store(b"key", b"valid", b" noreply"), closes=ending == "close_notify")
    if ending != "close_notify":
        record = client.encrypt(format_store(b"key", b"invalid", b" noreply"))
        ciphertext += record[:-1] + (bytes([record[-1] ^ 1]) if ending == "altered_record" else b"")
    client.socket.sendall(ciphertext)
    if ending == "partial_record":
        client.socket.shutdown(socket.SHUT_WR)
    read_until_closed(client.socket)
    assert TextConnection(endpoint, tls=client_context).get_value(b"key") == b"valid"


@pytest.mark.parametrize("request_bytes, cause", [
    (b"get key\r\n", "does not use TLS"),
    (b"\x16\x03\x01\xff\xff", "too long|overflow"),
    (b"\x16\x03\x01\x00\x08\x01\x01\xff\xff\x03\x03\x00\x00", "ClientHello is incomplete"),
    (b"\x16\x03\x01\x00\x08\x01\x00\x00\x04junk", "length|too small")])
def test_malformed_handshake_is_closed_with_its_cause(start_tls_server, request_bytes, cause):
    server = start_tls_server()
    with socket.create_connection(server.get_endpoint("carts"), TIMEOUT_SECONDS) as client:
        client.sendall(request_bytes)
        reply = read_until_closed(client)
    assert (reply == b"CLIENT_ERROR this port requires TLS\r\n") == request_bytes.startswith(b"get")
    [line] = [line for line in server.read_log().splitlines() if "tls_handshake_failed" in line]
    assert "client=127.0.0.1" in line and any(text in line for text in cause.split("|"))
    assert server.get_metric("tenant_tls_handshake_failures_total", "carts") == 1


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("version, ciphers, alert", [
    (ssl.TLSVersion.TLSv1_1, "ALL:@SECLEVEL=0", "PROTOCOL_VERSION"),
    (ssl.TLSVersion.TLSv1_2, "ECDHE-ECDSA-AES128-SHA256", "HANDSHAKE_FAILURE")])
def test_old_protocols_and_ciphers_are_refused(start_tls_server, authority, version, ciphers, alert):
    context = make_client_context(authority, version=version)
    context.set_ciphers(ciphers)
    with pytest.raises(ssl.SSLError, match=f"ALERT_{alert}"):
        TextConnection(start_tls_server().get_endpoint("carts"), tls=context)


def test_stalled_handshakes_are_bounded_and_closed(start_tls_server, authority):
    server = start_tls_server(max_buffered="4MiB")
    endpoint, context = server.get_endpoint("carts"), make_client_context(authority)
    observer = TextConnection(endpoint, tls=context)
    idle_bytes = observer.get_statistic("memtide_buffered_bytes")
    assert idle_bytes > 10_000
    stalled = []

    def add_clients(client_count, hello_bytes):
        for _ in range(client_count):
            stalled.append(ManualTlsClient(endpoint, context))
            stalled[-1].socket.sendall(stalled[-1].make_hello()[:hello_bytes])

    def get_handshake_bytes():
        return observer.get_statistic("memtide_buffered_bytes") - (1 + len(stalled)) * idle_bytes

    for client_count, hello_bytes in [(10, 0), (10, 20), (16, None)]:
        add_clients(client_count, hello_bytes)
    wait_until(lambda: get_handshake_bytes() >= 2**20, "a quarter of max_buffered")
    add_clients(10, None)
    assert max(get_handshake_bytes() for _ in range(100)) < 2**20 + 2**16
    assert TextConnection(endpoint, tls=context).send_request(b"mn\r\n") == b"MN"
    for client in stalled:
        read_until_closed(client.socket)
    wait_until(lambda: observer.get_statistic("memtide_buffered_bytes") == idle_bytes, "freed handshakes")


def test_max_buffered_limits_the_connections(start_tls_server, authority):
    server = start_tls_server(max_buffered="4MiB")
    endpoint, context = server.get_endpoint("carts"), make_client_context(authority)
    clients = [TextConnection(endpoint, tls=context)]
    max_count = clients[0].get_statistic("max_connections")
    assert 50 < max_count < 200 and "raise max_buffered" in server.read_log()
    clients += [TextConnection(endpoint, tls=context) for _ in range(max_count - 1)]
    with pytest.raises(OSError):
        TextConnection(endpoint, tls=context)
    assert clients[0].get_statistic("rejected_connections") == 1
    assert not any(client.is_closed() for client in clients)


def queue_client_hellos(server, authority, count, closes):
    """Returns the sockets, whose first messages have all arrived during a pause of the server."""
    context = make_client_context(authority)
    server.pause()
    clients = [ManualTlsClient(server.get_endpoint("carts"), context) for _ in range(count)]
    for client in clients:
        client.socket.sendall(client.make_hello())
        if closes:
            client.socket.shutdown(socket.SHUT_WR)
    server.send_signal(signal.SIGCONT)
    return [client.socket for client in clients]


def receive_first_byte(client_socket):
    with suppress(ConnectionResetError):
        return client_socket.recv(1)
    return b""


def test_client_that_has_left_gets_no_handshake(start_tls_server, authority):
    sockets = queue_client_hellos(start_tls_server(), authority, 20, closes=True)
    assert [receive_first_byte(client_socket) for client_socket in sockets] == [b""] * 20


def test_newest_handshake_of_a_backlog_starts_first(start_tls_server, authority):
    """A handshake that has started keeps its memory for 2 s, so the server answers only a few of these at a time."""
    sockets = queue_client_hellos(start_tls_server(max_buffered="4MiB"), authority, 90, closes=False)
    assert receive_first_byte(sockets[-1])
    readable_sockets, _, _ = select.select(sockets[:-1], [], [], 0)
    assert sum(map(len, map(receive_first_byte, readable_sockets))) < 70


def test_handshakes_are_charged_to_their_tenant_which_can_be_removed_during_them(start_tls_server, authority):
    server = start_tls_server()
    server.config["tenant"].append(make_tenant("other", "16MiB"))
    server.apply_config()
    endpoint, context = server.get_endpoint("carts"), make_client_context(authority)
    assert not TextConnection(endpoint, tls=context).is_closed()
    assert server.get_metric('tenant_cpu_seconds_total{tenant="carts",thread="handshake"}') > 0
    assert server.get_metric('tenant_cpu_seconds_total{tenant="other",thread="handshake"}') == 0
    clients = [ManualTlsClient(endpoint, context) for _ in range(300)]
    hellos = [client.make_hello() for client in clients]
    del server.config["tenant"][0]
    server.reload()
    for client, hello in zip(clients, hellos):
        with suppress(ConnectionError):
            client.socket.sendall(hello)
    for client in clients:
        read_until_closed(client.socket)
    assert server.connect("other").set("key", b"value")


@pytest.mark.parametrize("is_handshake_finished", [True, False])
def test_retry_follows_a_write_that_was_abandoned_during_a_pause(start_tls_server, authority, is_handshake_finished):
    server = start_tls_server()
    endpoint, context = server.get_endpoint("carts"), make_client_context(authority)
    current = TextConnection(endpoint, tls=context)
    for trial in range(10):
        key = b"key%d" % trial
        abandoning = ManualTlsClient(endpoint, context)
        if is_handshake_finished:
            abandoning.socket.sendall(abandoning.encrypt(b"mn\r\n"))
            assert abandoning.read_bytes(4) == b"MN\r\n"
        ciphertext = abandoning.encrypt(b"mg absent q\r\n" * 2000, format_store(key, b"old"), closes=trial % 2 == 0)
        server.pause()
        abandoning.socket.sendall(ciphertext)
        abandoning.socket.shutdown(socket.SHUT_WR)
        time.sleep(0.02)
        current.send_bytes(format_store(key, b"new"))
        server.send_signal(signal.SIGCONT)
        assert current.read_line() == b"STORED"
        read_until_closed(abandoning.socket)
        assert current.get_value(key) == b"new"
    assert current.get_statistic("cmd_set") == 20


def test_retry_follows_a_write_behind_a_remote_read(fleet, server_certificate, client_context):
    tenant = RemoteTenant(fleet)
    plain = TextConnection(tenant.endpoint)
    assert plain.send_request(format_store(b"remote", b"1")) == b"STORED"
    tenant.demote_items()
    tenant.server.get_tenant_config(tenant.name).update(server_certificate.get_tenant_keys())
    tenant.server.apply_config()
    current = TextConnection(tenant.endpoint, tls=client_context)
    abandoning = ManualTlsClient(tenant.endpoint, client_context)
    ciphertext = abandoning.encrypt(b"get remote\r\n", b"mn\r\n" * 50_000, format_store(b"key", b"old"), closes=True)
    tenant.lender.pause()
    abandoning.socket.sendall(ciphertext)  # No FIN follows the close_notify.
    wait_until(lambda: current.get_statistic("memtide_pending_writes") == 1, "the registered write")
    current.send_bytes(format_store(b"key", b"new"))
    time.sleep(0.05)
    tenant.lender.send_signal(signal.SIGCONT)
    read_until_closed(abandoning.socket)
    assert current.read_line() == b"STORED"
    assert current.get_value(b"key") == b"new"
