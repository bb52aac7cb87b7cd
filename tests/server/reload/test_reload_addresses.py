"""Reloads that rename a tenant or change its addresses."""

import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from support.fleet import make_tenant
from support.processes import wait_until

ALLOW = ["127.0.0.0/8"]


def apply_config(server, *options):
    server.write_config()
    server.run_command("reload", *options)


def open_connection(endpoint):
    return socket.create_connection(endpoint, timeout=60)


def is_served(connection):
    try:
        connection.sendall(b"mn\r\n")
        return connection.recv(100) == b"MN\r\n"
    except ConnectionError:
        return False


def can_bind_beside(endpoint):
    try:
        socket.create_server(endpoint, reuse_port=True).close()
    except OSError:
        return False
    return True


def test_renaming_a_tenant_that_has_items_needs_force(fleet):
    server = fleet.add_server("a", make_tenant("carts", "8MiB"))
    fleet.start()
    client = server.connect("carts")
    assert client.set("key", b"value")
    server.config["tenant"][0]["name"] = "crats"
    server.reload()
    wait_until(lambda: "reload" in server.read_log())
    assert server.get_status()["last_reload_failed"]
    for options in ([], ["--dry-run"]):
        error = server.run_command("reload", *options, expected_code=1).stderr
        assert 'would empty tenant "carts", which has 1 items' in error and "--force" in error
    assert client.get("key") == b"value"
    server.run_command("reload", "--force")
    assert server.connect("crats").get("key") is None


def test_renamed_tenant_serves_no_connection_after_its_successor_has(fleet):
    server = fleet.add_server("a", make_tenant("carts", "8MiB"), node={"worker_threads": 4})
    fleet.start()
    endpoint = server.get_endpoint("carts")
    for index in range(5):
        with ExitStack() as stack:
            old_connections = [stack.enter_context(open_connection(endpoint)) for _ in range(400)]
            assert all(map(is_served, old_connections))
            assert server.connect(server.config["tenant"][0]["name"]).set("owner", b"old")
            server.config["tenant"][0]["name"] = f"carts-{index}"
            server.write_config()
            with ThreadPoolExecutor() as executor:
                command = executor.submit(server.run_command, "reload", "--force")
                for reply in iter(lambda: request_owner(endpoint), b"EN\r\n"):
                    assert reply in (b"HD\r\n", b"") and not (command.done() and command.exception())
                assert not any(map(is_served, old_connections[:4]))
                command.result()


def request_owner(endpoint):
    """Returns the reply to `mg owner` on a new connection, or b"" if that is closed."""
    with open_connection(endpoint) as connection:
        try:
            connection.sendall(b"mg owner\r\n")
            return connection.recv(100)
        except ConnectionError:
            return b""


def test_exchange_of_ports_closes_only_the_connections_to_them(fleet):
    server = fleet.add_server("a", *[make_tenant(name, "8MiB") for name in "xyz"])
    fleet.start()
    with ExitStack() as stack:
        connections = [stack.enter_context(open_connection(server.get_endpoint(name))) for name in "xyz"]
        assert all(map(is_served, connections))
        first, second, _ = server.config["tenant"]
        first["listen"], second["listen"] = second["listen"], first["listen"]
        apply_config(server)
        assert list(map(is_served, connections)) == [False, False, True]


def test_narrower_address_keeps_only_its_own_connections(fleet):
    port = fleet.reserve_port()
    server = fleet.add_server("a", make_tenant("carts", "8MiB", listen=f"0.0.0.0:{port}", allow=ALLOW))
    fleet.start()
    with open_connection(("127.0.0.1", port)) as kept, open_connection(("127.0.0.2", port)) as lost:
        assert is_served(kept) and is_served(lost)
        server.config["tenant"][0]["listen"] = f"127.0.0.1:{port}"
        apply_config(server)
        assert is_served(kept) and not is_served(lost)


def test_change_to_a_wildcard_and_back_resets_no_connection(fleet):
    server = fleet.add_server("a", make_tenant("carts", "8MiB", allow=ALLOW))
    fleet.start()
    endpoint = server.get_endpoint("carts")

    def change_addresses():
        for host in ["0.0.0.0", "127.0.0.1"] * 5:
            server.config["tenant"][0]["listen"] = f"{host}:{endpoint[1]}"
            apply_config(server)

    with ThreadPoolExecutor() as executor:
        changes = executor.submit(change_addresses)
        while not changes.done():
            with ExitStack() as stack:
                assert all(map(is_served, [stack.enter_context(open_connection(endpoint)) for _ in range(20)]))
        changes.result()


@pytest.mark.parametrize("wildcard", ["0.0.0.0", "[::]"])
def test_port_is_exclusive_after_a_change_to_or_from_a_wildcard(fleet, wildcard):
    server = fleet.add_server("a", make_tenant("carts", "8MiB", allow=ALLOW))
    fleet.start()
    endpoint = server.get_endpoint("carts")
    for host in (wildcard, "127.0.0.1"):
        server.config["tenant"][0]["listen"] = f"{host}:{endpoint[1]}"
        for options in (["--dry-run"], []):
            apply_config(server, *options)
            assert not can_bind_beside(endpoint)
            with open_connection(endpoint) as connection:
                assert is_served(connection)
