"""SIGHUP."""

import signal
import socket
from contextlib import ExitStack

import pytest

from support.fleet import is_listening, make_tenant, split_address
from support.processes import wait_until
from support.text_connection import TextConnection, format_store
from support.values import make_incompressible_value
from support.verified_load import VerifiedLoad

ITEMS = {f"key{index}": f"value{index}".encode() for index in range(100)}


@pytest.fixture
def server(fleet):
    """A server whose tenant "carts" holds ITEMS on an open connection, before and after the test."""
    server = fleet.add_server("a", make_tenant("carts", "16MiB"), make_tenant("search", "32MiB"))
    fleet.start()
    client = server.connect("carts")
    assert client.set_many(ITEMS) == []
    yield server
    assert client.get_many(ITEMS) == ITEMS
    fleet.wait_until_exact()


def get_sizes(server):
    return {tenant["name"]: tenant["size_pages"] for tenant in server.get_status()["tenants"]}


def wait_for_rejection(server):
    wait_until(lambda: server.get_status()["last_reload_failed"])
    return wait_until(lambda: [line for line in server.read_log().splitlines() if "reload_rejected" in line])[-1]


def test_adds_and_removes_a_tenant(server):
    removed_endpoint = server.get_endpoint("search")
    removed_client = server.connect("search")
    assert removed_client.set("key", b"value")
    server.config["tenant"][1] = make_tenant("pricing", "8MiB")
    server.reload()
    wait_until(lambda: get_sizes(server) == {"carts": 16, "pricing": 8} and server.get_status()["total_pages"] == 24)
    wait_until(lambda: is_listening(server.get_endpoint("pricing")) and not is_listening(removed_endpoint))
    assert server.connect("pricing").set("key", b"value")


def test_new_tenant_on_a_removed_tenants_port_starts_empty(server):
    assert server.connect("search").set("key", b"value")
    server.get_tenant_config("search")["name"] = "pricing"
    server.write_config()
    server.run_command("reload", "--force")
    wait_until(lambda: get_sizes(server) == {"carts": 16, "pricing": 32} and not server.get_status()["reloading"])
    wait_until(lambda: is_listening(server.get_endpoint("pricing")))
    assert server.connect("pricing").get("key") is None


def test_new_tenant_starts_with_the_pages_that_its_index_needs(fleet):
    server = fleet.add_server("a", make_tenant("search", "256MiB"), node={"page_size": "16KiB"})
    fleet.start()
    server.get_tenant_config("search")["name"] = "pricing"
    server.reload()
    wait_until(lambda: server.is_healthy() and get_sizes(server) == {"pricing": 16384}
               and not server.get_status()["reloading"])
    wait_until(lambda: is_listening(server.get_endpoint("pricing")))
    client = server.connect("pricing")
    assert client.set_many(ITEMS) == []
    assert client.get_many(ITEMS) == ITEMS
    fleet.wait_until_exact()


def test_two_tenants_exchange_ports(fleet, server):
    server.config["tenant"].append(make_tenant("pricing", "8MiB"))
    server.reload()
    wait_until(lambda: is_listening(server.get_endpoint("pricing")))
    for name in ("search", "pricing"):
        assert server.connect(name).set("owner", name)
    search, pricing = server.get_tenant_config("search"), server.get_tenant_config("pricing")
    search["listen"], pricing["listen"] = pricing["listen"], search["listen"]
    server.reload()
    wait_until(lambda: server.read_log().count("config_reloaded") == 2)
    assert [server.connect(name).get("owner") for name in ("search", "pricing")] == [b"search", b"pricing"]


def test_resizes_tenants_under_load(server):
    with VerifiedLoad(server, "search", working_set_mib=24) as load:
        for size_mib in (8, 96, 12):
            batch_count = load.get_batch_count()
            wait_until(lambda: load.get_batch_count() > batch_count + 100)
            server.get_tenant_config("search").update(size=f"{size_mib}MiB", weight=size_mib)
            server.reload()
            wait_until(lambda: get_sizes(server)["search"] == size_mib
                       and server.get_status()["total_pages"] == 16 + size_mib)
            assert server.get_tenant_status("search")["weight"] == size_mib


def test_invalid_file_is_rejected_until_it_is_corrected(server):
    server.config_path.write_text(server.config_path.read_text() + "\nsise = 1\n")
    server.send_signal(signal.SIGHUP)
    assert "sise" in wait_for_rejection(server)
    server.reload()
    wait_until(lambda: not server.get_status()["last_reload_failed"])


def test_unusable_port_rejects_the_whole_file(fleet, server):
    address = fleet.reserve_address()
    server.get_tenant_config("search")["size"] = "64MiB"
    server.config["tenant"].append(make_tenant("pricing", "8MiB", listen=address))
    with socket.create_server(split_address(address)):
        server.reload()
        assert f"{address}: Address already in use" in wait_for_rejection(server)
    assert get_sizes(server) == {"carts": 16, "search": 32}


@pytest.mark.parametrize("moved_count", [1, 2])
@pytest.mark.parametrize("new_host", ["127.0.0.2", "0.0.0.0"])
def test_busy_address_with_the_same_port_rejects_the_whole_file(fleet, moved_count, new_host):
    (fleet.directory / "passwords").write_text("user:secret\n")
    server = fleet.add_server("a", *[make_tenant(name, "8MiB", password_file="passwords") for name in "xy"])
    fleet.start()
    endpoints = [server.get_endpoint(name) for name in "xy"]
    with ExitStack() as stack:
        for tenant, (_, port) in zip(server.config["tenant"][:moved_count], endpoints):
            stack.enter_context(socket.create_server(("127.0.0.2", port)))
            tenant.update(listen=f"{new_host}:{port}", size="16MiB")
        (fleet.directory / "passwords").write_text("user:other\n")
        server.reload()
        wait_until(lambda: "reload" in server.read_log())
        assert "config_reloaded" not in server.read_log()
        assert "Address already in use" in wait_for_rejection(server)
    assert get_sizes(server) == {"x": 8, "y": 8}
    for endpoint in endpoints:
        assert TextConnection(endpoint).send_request(format_store(b"auth", b"user secret")) == b"STORED"


def test_tenant_moves_between_a_wildcard_and_a_specific_address(server):
    tenant = server.get_tenant_config("search")
    port = server.get_endpoint("search")[1]
    for reload_count, host in enumerate(["0.0.0.0", "127.0.0.2", "0.0.0.0", "127.0.0.1"], 1):
        tenant.update(listen=f"{host}:{port}", allow=["127.0.0.0/8"])
        server.reload()
        wait_until(lambda: server.read_log().count("config_reloaded") == reload_count)
        for address in ("127.0.0.1", "127.0.0.2"):
            assert is_listening((address, port)) == (host in (address, "0.0.0.0"))


def test_two_names_of_one_address_reject_the_file(server):
    port = server.get_endpoint("carts")[1]
    server.get_tenant_config("search")["listen"] = f"[::ffff:127.0.0.1]:{port}"
    server.get_tenant_config("search")["allow"] = ["127.0.0.0/8"]
    server.reload()
    assert "has that address too" in wait_for_rejection(server)


def test_setting_that_needs_a_restart_is_rejected(server):
    server.config["node"]["worker_threads"] += 1
    server.reload()
    assert "worker_threads" in wait_for_rejection(server)


def test_tenant_grows_to_many_times_its_size_and_uses_it(server):
    server.get_tenant_config("carts")["size"] = "600MiB"
    server.reload()
    wait_until(lambda: get_sizes(server)["carts"] == 600)
    client = server.connect("carts")
    items = {f"large{index}": make_incompressible_value(str(index), 100_000) for index in range(1000)}
    assert client.set_many(items) == []
    assert client.get_many(items) == items


def test_shrinking_below_the_empty_index_is_rejected(fleet):
    server = fleet.add_server("a", make_tenant("search", "256MiB"), node={"page_size": "16KiB"})
    fleet.start()
    server.get_tenant_config("search")["size"] = "128KiB"
    server.reload()
    assert "can shrink to no less than 512 KiB" in wait_for_rejection(server)
    server.get_tenant_config("search")["size"] = "512KiB"
    server.reload()
    wait_until(lambda: server.get_status()["total_pages"] == 32)
    assert server.connect("search").set("key", b"value")


def test_raised_floor_recalls_pages(remote_tenant):
    remote_tenant.lender.get_tenant_config("archive")["floor"] = "256MiB"
    remote_tenant.lender.reload()
    wait_until(lambda: remote_tenant.lender.get_tenant_status("archive")["floor_pages"] == 256)
    assert remote_tenant.lender.get_tenant_status("archive")["local_pages"] == 256
    wait_until(lambda: remote_tenant.server.get_tenant_status("shop")["remote_pages"] == 0)


@pytest.mark.parametrize("role", ["server", "lender"])
def test_trading_mode_ends_and_resumes_leases(fleet, remote_tenant, role):
    server = getattr(remote_tenant, role)
    for mode in ("local", "fleet"):
        server.config["trading"]["mode"] = mode
        server.reload()
        wait_until(lambda: (remote_tenant.lender.get_status()["lent_pages"] > 0) == (mode == "fleet"))
        fleet.wait_until_exact()


def test_removed_tenant_returns_its_leases(fleet, remote_tenant):
    remote_tenant.demote_items()
    remote_tenant.server.config["tenant"] = [make_tenant("other", "8MiB")]
    remote_tenant.server.reload()
    wait_until(lambda: remote_tenant.lender.get_status()["lent_pages"] == 0)
    fleet.wait_until_exact()
