"""The clients of a tenant's old address."""

import signal
import socket
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.certificates import issue_certificate, make_client_context
from support.fleet import TIMEOUT_SECONDS, make_tenant
from support.moves import add_server, count_forwarded_connections, move_tenant, start_pair
from support.processes import wait_until
from support.text_connection import TextConnection, format_store
from support.values import make_incompressible_value

BINARY_HEADER = struct.Struct(">BBHBBHIIQ")


def get_binary_value(connection, key):
    connection.send_bytes(BINARY_HEADER.pack(0x80, 0, len(key), 0, 0, 0, len(key), 0, 0) + key)
    header = BINARY_HEADER.unpack(connection.read_bytes(BINARY_HEADER.size))
    return connection.read_bytes(header[6])[header[3]:]


def test_open_connections_continue_through_the_move_and_upgrades(fleet):
    socket_path = str(fleet.directory / "carts.sock")
    source, destination = start_pair(fleet, unix_socket=socket_path)
    endpoint = source.get_endpoint("carts")
    text, binary, local, uploader, reader = (TextConnection(address) for address in
                                             (endpoint, endpoint, socket_path, endpoint, endpoint))
    small_value, large_value = make_incompressible_value("small", 1000), make_incompressible_value("large", 900_000)
    assert text.send_request(format_store(b"cart", small_value)) == b"STORED"
    assert get_binary_value(binary, b"cart") == local.get_value(b"cart") == small_value
    text.send_bytes(b"mg ca")
    upload = format_store(b"large", large_value)
    uploader.send_bytes(upload[:500_000])
    reader.send_bytes(b"get" + b" cart" * 12_000 + b"\r\n")  # Its replies exceed the sockets' buffers.
    assert reader.read_line() == b"VALUE cart 0 1000"

    new_endpoint = move_tenant("carts", source, destination)
    for server in (source, destination):
        server.run_command("upgrade")

    text.send_bytes(b"rt v\r\n")
    assert text.read_meta_value() == get_binary_value(binary, b"cart") == local.get_value(b"cart") == small_value
    assert uploader.send_request(upload[500_000:]) == b"STORED"
    for index in range(12_000):
        assert reader.read_value(1000) == small_value
        assert reader.read_line() == (b"VALUE cart 0 1000" if index < 11_999 else b"END")
    source.run_command("upgrade")
    for connection in (text, TextConnection(endpoint), TextConnection(socket_path), TextConnection(new_endpoint)):
        assert connection.get_value(b"large") == large_value
    assert source.get_status()["moved_shards"][0]["forwarded_connections"] >= 5


def test_old_address_accepts_connections_during_upgrades_of_the_new_home(fleet):
    source, destination = start_pair(fleet)
    endpoint = source.get_endpoint("carts")
    move_tenant("carts", source, destination)

    def connect_until_done(upgrade):
        while not upgrade.done():
            with socket.create_connection(endpoint, TIMEOUT_SECONDS) as connection:
                connection.sendall(b"mn\r\n")
                assert connection.recv(4) == b"MN\r\n"

    with ThreadPoolExecutor(4) as executor:
        for _ in range(12):
            upgrade = executor.submit(destination.run_command, "upgrade")
            list(executor.map(connect_until_done, [upgrade] * 3))
            upgrade.result()


def test_passwords_and_the_allow_list_keep_their_meaning(fleet):
    password_path = fleet.directory / "passwords"
    password_path.write_text("shop:s3cret${HOME}\nanalyst:reader\n")
    source, destination = start_pair(fleet, password_file=str(password_path), read_only_users=["analyst"],
                                     allow=["127.0.0.2"])

    def connect(endpoint, credentials=None, host="127.0.0.2"):
        client = socket.create_connection(endpoint, TIMEOUT_SECONDS, (host, 0)).makefile("rwb", buffering=0)
        assert credentials is None or send_request(client, format_store(b"auth", credentials)) == b"STORED"
        return client

    def send_request(client, request):
        client.write(request)
        return client.readline().rstrip()

    old_endpoint = source.get_endpoint("carts")
    writer, reader = connect(old_endpoint, b"shop s3cret${HOME}"), connect(old_endpoint, b"analyst reader")
    anonymous = connect(old_endpoint)
    new_endpoint = move_tenant("carts", source, destination, "--listen", fleet.reserve_address())
    assert send_request(writer, format_store(b"cart", b"1")) == b"STORED"
    assert b"ERROR" in send_request(reader, b"delete cart\r\n")
    assert send_request(reader, b"mg cart\r\n") == b"HD"
    assert b"ERROR" in send_request(anonymous, b"mg cart\r\n")

    password_path.unlink()
    destination.restart()
    for endpoint in (old_endpoint, new_endpoint):  # The forwarder's own address is 127.0.0.1.
        assert b"allow list" in connect(endpoint, host="127.0.0.1").readline()
        assert b"ERROR" in send_request(connect(endpoint), b"mg cart\r\n")
        assert send_request(connect(endpoint, b"shop s3cret${HOME}"), b"mg cart\r\n") == b"EN"
    assert "s3cret" not in source.config_path.with_suffix(".placement.json").read_text()


def test_move_back_drops_no_guard_that_the_tenant_has_gained(fleet):
    source, destination = start_pair(fleet)
    address = fleet.reserve_address()
    move_tenant("carts", source, destination, "--listen", address)
    (fleet.directory / "passwords").write_text("shop:s3cret\n")
    destination.config["tenant"] = [make_tenant("carts", "32MiB", listen=address, shard="a", password_file="passwords")]
    destination.apply_config()
    assert "another `password_file`" in source.run_command("move", "carts", "--to", "a", expected_code=1).stderr

    source.get_tenant_config("carts")["password_file"] = "passwords"
    source.apply_config()
    assert b"ERROR" in TextConnection(move_tenant("carts", destination, source)).send_request(b"mg cart\r\n")


@pytest.mark.own_network
def test_public_old_address_does_not_reach_a_tenant_without_a_guard(fleet):
    public_host, port, address = "192.0.2.1", fleet.reserve_port(), fleet.reserve_address()
    subprocess.run(["ip", "address", "add", public_host, "dev", "lo"], check=True)
    (fleet.directory / "passwords").write_text("shop:s3cret\n")
    source, destination = start_pair(fleet, listen=f"0.0.0.0:{port}", password_file="passwords")
    move_tenant("carts", source, destination, "--listen", address)
    assert b"unauthenticated" in TextConnection((public_host, port)).send_request(b"mg cart\r\n")

    destination.config["tenant"] = [make_tenant("carts", "32MiB", listen=address, shard="a")]
    destination.apply_config()
    assert b"allow list" in TextConnection((public_host, port)).send_request(b"mg cart\r\n")
    assert TextConnection(("127.0.0.1", port)).send_request(b"mg cart\r\n") == b"EN"


def test_tls_clients_reconnect_to_either_address(fleet):
    authority = issue_certificate(fleet.directory, "authority", is_authority=True)
    certificate = issue_certificate(fleet.directory, "server", issuer=authority)
    context = make_client_context(authority, issue_certificate(fleet.directory, "client", issuer=authority))
    source, destination = start_pair(fleet, **certificate.get_tenant_keys(), tls_client_ca_file=str(authority.path))
    old_endpoint = source.get_endpoint("carts")
    connection = TextConnection(old_endpoint, tls=context)
    assert connection.send_request(format_store(b"cart", b"1")) == b"STORED"

    new_endpoint = move_tenant("carts", source, destination)
    assert connection.is_closed()
    forwarded = TextConnection(old_endpoint, tls=context)
    source.run_command("upgrade")
    assert forwarded.get_value(b"cart") == TextConnection(new_endpoint, tls=context).get_value(b"cart") == b"1"
    assert TextConnection(old_endpoint, tls=make_client_context(authority)).is_closed()
    assert b"requires TLS" in TextConnection(old_endpoint).send_request(b"mg cart v\r\n")


@pytest.mark.parametrize("is_connected", [True, False], ids=["open connection", "queued connection"])
def test_write_that_is_abandoned_at_a_paused_forwarder_precedes_its_retry(fleet, is_connected):
    source, destination = start_pair(fleet)
    endpoint = source.get_endpoint("carts")
    checker = TextConnection(move_tenant("carts", source, destination))
    for index in range(10):
        key = b"cart%d" % index
        retrying = TextConnection(endpoint)
        assert retrying.get_value(key) is None
        abandoning = TextConnection(endpoint) if is_connected else None
        assert abandoning is None or abandoning.get_value(key) is None
        source.pause()
        abandoning = abandoning or TextConnection(endpoint)
        abandoning.send_bytes(format_store(key, b"old", b" noreply") + format_store(key + b":done", b"1", b" noreply"))
        abandoning.close()
        retrying.send_bytes(format_store(key, b"new"))
        source.send_signal(signal.SIGCONT)
        assert retrying.read_line() == b"STORED"
        wait_until(lambda: checker.get_value(key + b":done") == b"1", "the abandoned writes")
        assert checker.get_value(key) == b"new"


def test_burst_of_one_shot_sets_is_stored_although_their_admission_waits(fleet):
    source, destination = start_pair(fleet)
    endpoint = source.get_endpoint("carts")
    move_tenant("carts", source, destination)
    destination.pause()
    clients = [TextConnection(endpoint) for _ in range(20)]
    for index, client in enumerate(clients):
        client.send_bytes(format_store(b"cart", b"%d" % index))
        client.socket.shutdown(socket.SHUT_WR)
    time.sleep(0.1)
    destination.send_signal(signal.SIGCONT)
    assert [client.read_line() for client in clients] == [b"STORED"] * len(clients)
    assert TextConnection(endpoint).get_value(b"cart") is not None


def test_closed_connection_that_waits_for_a_fill_does_not_delay_the_fill(fleet):
    source, destination = start_pair(fleet, miss_wait="5s")
    endpoint = source.get_endpoint("carts")
    move_tenant("carts", source, destination)
    filler, waiter = TextConnection(endpoint), TextConnection(endpoint)
    assert filler.send_request(b"get cart\r\n") == b"END"
    waiter.send_bytes(b"get cart\r\n")
    waiter.socket.shutdown(socket.SHUT_WR)
    assert filler.send_request(format_store(b"cart", b"1")) == b"STORED"
    assert waiter.read_line() == b"VALUE cart 0 1"


def test_urgent_bytes_are_skipped(fleet):
    source, destination = start_pair(fleet)
    client = TextConnection(source.get_endpoint("carts"))
    move_tenant("carts", source, destination)
    for value in (b"1", b"2"):
        client.send_bytes(format_store(b"cart", value))
        client.socket.send(b"!", socket.MSG_OOB)
        assert client.read_line() == b"STORED"
        assert client.get_value(b"cart") == value


def test_idle_timeout_closes_connections_that_are_silent_at_the_old_address(fleet):
    source, destination = start_pair(fleet, idle_timeout="1s")
    endpoint = source.get_endpoint("carts")
    clients = [TextConnection(endpoint)]
    move_tenant("carts", source, destination)
    clients.append(TextConnection(endpoint))
    assert [client.read_line() for client in clients] == [b"", b""]


def test_connections_survive_further_moves_and_the_loss_of_a_former_home(socket_path, fleet):
    third = add_server(fleet, "c")
    first, second = start_pair(fleet, unix_socket=socket_path)
    clients = [TextConnection(address) for address in (first.get_endpoint("carts"), socket_path)]
    value = make_incompressible_value("large", 900_000)
    upload = format_store(b"large", value)
    move_tenant("carts", first, second)
    for client in clients:
        assert client.get_value(b"large") is None
        client.send_bytes(upload[:500_000])

    move_tenant("carts", second, third)
    assert [client.send_request(upload[500_000:]) for client in clients] == [b"STORED", b"STORED"]
    assert count_forwarded_connections(second) == 0
    second.kill()
    assert [client.get_value(b"large") for client in clients] == [value, value]


def test_forwarded_connections_survive_a_change_of_listen(fleet):
    source, destination = start_pair(fleet)
    client = TextConnection(source.get_endpoint("carts"))
    move_tenant("carts", source, destination)
    assert client.send_request(format_store(b"cart", b"1")) == b"STORED"
    destination.config["tenant"] = [make_tenant("carts", "32MiB", shard="a")]
    destination.apply_config()
    assert client.get_value(b"cart") == b"1"


def test_move_is_refused_if_the_source_lacks_descriptors_for_its_clients(fleet):
    source = add_server(fleet, "a", make_tenant("carts", "32MiB"))
    source.command_prefix = ["prlimit", "--nofile=1024"]
    add_server(fleet, "b")
    fleet.start()
    clients = [TextConnection(source.get_endpoint("carts")) for _ in range(400)]
    assert not any(client.is_closed() for client in clients)
    assert "ulimit -n" in source.run_command("move", "carts", "--to", "b", expected_code=1).stderr
    assert not any(client.is_closed() for client in clients)
