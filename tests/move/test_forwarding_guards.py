"""Guards and cluster keys that change while a tenant's old address forwards."""

import socket
import subprocess

import pytest

from support.certificates import issue_certificate
from support.fleet import TIMEOUT_SECONDS, make_tenant, split_address
from support.moves import add_server, move_tenant, start_pair
from support.processes import wait_until
from support.text_connection import TextConnection, format_store

PUBLIC_HOST = "192.0.2.1"


def replace_table(server, address, **tenant_keys):
    server.config["tenant"] = [make_tenant("carts", "32MiB", listen=address, shard="a", **tenant_keys)]
    server.apply_config()


@pytest.mark.own_network
def test_removal_of_the_last_guard_closes_a_public_client(fleet):
    port, address = fleet.reserve_port(), fleet.reserve_address()
    subprocess.run(["ip", "address", "add", PUBLIC_HOST, "dev", "lo"], check=True)
    (fleet.directory / "passwords").write_text("shop:s3cret\n")
    source, destination = start_pair(fleet, listen=f"0.0.0.0:{port}", password_file="passwords")
    move_tenant("carts", source, destination, "--listen", address)
    public, local = TextConnection((PUBLIC_HOST, port)), TextConnection(("127.0.0.1", port))
    for client in (public, local):
        assert b"unauthenticated" in client.send_request(b"mg cart\r\n")

    replace_table(destination, address)
    assert public.is_closed()
    assert local.send_request(b"mg cart\r\n") == b"EN"


@pytest.mark.own_network
@pytest.mark.parametrize("crosses_machines", [True, False])
def test_new_tls_guard_excludes_the_unix_socket_of_another_machine(socket_path, fleet, crosses_machines):
    address = fleet.reserve_address()
    source, destination = start_pair(fleet, unix_socket=socket_path)
    if crosses_machines:
        subprocess.run(["ip", "address", "add", PUBLIC_HOST, "dev", "lo"], check=True)
        subprocess.run(["nft", "-f", "-"], check=True, text=True, input=(
            "table ip peers {\nchain source {\ntype nat hook postrouting priority 100\n"
            f"tcp dport {split_address(destination.peer_address)[1]} snat to {PUBLIC_HOST}\n}}\n}}\n"))
    move_tenant("carts", source, destination, "--listen", address)
    client = TextConnection(socket_path)
    assert client.send_request(format_store(b"cart", b"1")) == b"STORED"

    replace_table(destination, address, **issue_certificate(fleet.directory, "server").get_tenant_keys())
    assert client.is_closed() == crosses_machines
    new_client = TextConnection(socket_path)
    assert b"allow list" in new_client.read_line() if crosses_machines else new_client.get_value(b"cart") == b"1"


def test_old_address_admits_a_network_that_the_new_table_adds(fleet):
    address = fleet.reserve_address()
    source, destination = start_pair(fleet, allow=["127.0.0.1"])
    endpoint = source.get_endpoint("carts")
    move_tenant("carts", source, destination, "--listen", address)
    replace_table(destination, address, allow=["127.0.0.1", "127.0.0.2"])
    with socket.create_connection(endpoint, TIMEOUT_SECONDS, ("127.0.0.2", 0)) as client:
        client.sendall(b"mn\r\n")
        assert client.recv(4) == b"MN\r\n"


@pytest.fixture
def forwarded(fleet):
    """The source and the destination with the cluster key "old", and a client of the old address."""
    for name in ("old", "new"):
        (fleet.directory / name).write_text(name * 16)
    source = add_server(fleet, "a", make_tenant("carts", "32MiB"), cluster_key_file="old")
    destination = add_server(fleet, "b", cluster_key_file="old")
    fleet.start()
    client = TextConnection(source.get_endpoint("carts"))
    move_tenant("carts", source, destination)
    assert client.send_request(format_store(b"cart", b"1")) == b"STORED"
    return source, destination, client


def replace_keys(server, primary, secondary=None):
    node = server.config["node"]
    node.pop("secondary_cluster_key_file", None)
    node.update(cluster_key_file=primary, **({"secondary_cluster_key_file": secondary} if secondary else {}))
    reload_count = server.read_log().count("event=config_reloaded")
    server.reload()
    wait_until(lambda: server.read_log().count("event=config_reloaded") > reload_count, "the reload")


@pytest.mark.parametrize("server_index", [0, 1], ids=["source", "destination"])
def test_removed_cluster_key_ends_the_forwarded_connections(forwarded, server_index):
    replace_keys(forwarded[server_index], "new")
    assert forwarded[2].is_closed()


def test_forwarded_connections_survive_a_key_rotation(forwarded):
    *servers, client = forwarded
    for keys in (("old", "new"), ("new", "old"), ("new",)):
        for server in servers:
            replace_keys(server, *keys)
            assert client.get_value(b"cart") == b"1"
