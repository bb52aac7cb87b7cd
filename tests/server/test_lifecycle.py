"""Starting and stopping `memtide serve`."""

import signal
import socket

import pytest

from support.fleet import make_tenant, split_address
from support.processes import run_memtide, wait_until


def serve_until_failure(server, expected_code):
    server.write_config()
    return run_memtide("serve", "--config", server.config_path, expected_code=expected_code).stderr


@pytest.mark.parametrize("role", ["peer", "admin", "tenant"])
def test_port_in_use_is_named(fleet, role):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    address = {"peer": server.peer_address, "admin": server.admin_address,
               "tenant": server.get_tenant_config("shop")["listen"]}[role]
    with socket.create_server(split_address(address)):
        error = serve_until_failure(server, 1)
    assert address in error and "Address already in use" in error


def test_invalid_configuration_exits_with_2(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB", floor="9MiB"))
    assert "floor" in serve_until_failure(server, 2)


def test_pool_larger_than_memory_is_refused(fleet):
    server = fleet.add_server("a", *(make_tenant(f"shop{index}", "500GiB") for index in range(16)))
    assert "memory" in serve_until_failure(server, 1)


def test_sigint_exits_with_0_despite_open_connections(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    client = server.connect("shop")
    assert client.set("key", b"value")
    server.send_signal(signal.SIGINT)
    assert server.wait_for_exit() == 0


@pytest.mark.parametrize("stopped_name", ["borrower", "lender"])
def test_sigterm_ends_leases_without_waiting_for_the_term(fleet, stopped_name):
    trading = {"lease_term": "20s"}
    borrower = fleet.add_server("borrower", make_tenant("shop", "8MiB"), trading=trading)
    lender = fleet.add_server("lender", make_tenant("archive", "64MiB"), trading=trading)
    fleet.start()
    borrower.run_command("reserve", "shop", "24MiB", "--for", "1h")
    wait_until(lambda: borrower.get_tenant_status("shop")["remote_pages"] >= 16)

    stopped, survivor = (borrower, lender) if stopped_name == "borrower" else (lender, borrower)
    stopped.stop()
    wait_until(lambda: survivor.get_status()["lent"] == survivor.get_status()["borrowed"] == [], timeout=10)
    assert survivor.get_metric("expired_pages_total") == 0
    fleet.wait_until_exact()
