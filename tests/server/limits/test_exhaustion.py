"""A limit on address space, descriptors or threads that a server accepted at its start never ends it."""

import os
import resource
import signal
import socket
from contextlib import ExitStack

import pytest

from support.fleet import make_tenant
from support.processes import MEMTIDE, is_sanitizer_build, start_process, wait_until
from support.values import make_incompressible_value

MIB = 1 << 20

pytestmark = pytest.mark.skipif(is_sanitizer_build(), reason="a sanitizer needs memory and descriptors of its own")


def borrow_from(fleet, lender):
    """Starts a borrower, and waits until `lender` has stored and served its items."""
    borrower = fleet.add_server("borrower", make_tenant("shop", "8MiB"))
    fleet.start()
    client = borrower.connect("shop")
    items = {f"key{index}": make_incompressible_value(str(index), 50_000) for index in range(300)}

    def has_served_reads():
        client.set_many(items)
        client.get_many(items)
        return lender.is_healthy() and lender.get_metric("page_server_reads_total") > 0

    wait_until(has_served_reads)


def refuse_new_threads(server):
    """Leaves no address space for a stack. Root is exempt from RLIMIT_NPROC."""
    limit_bytes = server.get_resident_bytes("VmSize") + 60 * MIB
    resource.prlimit(server.process.pid, resource.RLIMIT_AS, (limit_bytes, limit_bytes))


def add_server_with_large_stacks(fleet, *tenants):
    server = fleet.add_server("a", *tenants)
    server.command_prefix = ["env", "GLIBC_TUNABLES=glibc.pthread.stack_cache_size=0:glibc.malloc.arena_max=1",
                             "prlimit", f"--stack={128 * MIB}"]
    return server


def test_lends_without_a_new_thread(fleet):
    lender = add_server_with_large_stacks(fleet, make_tenant("archive", "64MiB"))
    fleet.start()
    refuse_new_threads(lender)
    borrow_from(fleet, lender)


def test_resolves_a_peers_name_without_a_new_thread(fleet):
    server = add_server_with_large_stacks(fleet, make_tenant("archive", "64MiB"))
    fleet.start()
    refuse_new_threads(server)
    port = fleet.reserve_port()
    fleet.add_server("b", make_tenant("shop", "8MiB"),
                     node={"peer_listen": f"127.0.0.1:{port}", "peer_advertise": f"localhost:{port}"}).start()
    wait_until(lambda: fleet.servers[1].get_status()["member_count"] == 2, "the first server's reply")


def test_reloads_without_a_new_thread(fleet):
    server = add_server_with_large_stacks(fleet, *[make_tenant(name, "8MiB") for name in "xy"])
    fleet.start()
    refuse_new_threads(server)
    del server.config["tenant"][1]
    server.write_config()
    assert "cannot start the thread" in server.run_command("reload", expected_code=1).stderr
    assert len(server.get_status()["tenants"]) == 2


def test_stops_during_a_stalled_reload_without_a_new_thread(fleet):
    server = add_server_with_large_stacks(fleet, make_tenant("shop", "8MiB"))
    fleet.start()
    refuse_new_threads(server)
    server.config_path.unlink()
    os.mkfifo(server.config_path)
    server.send_signal(signal.SIGHUP)
    with server.config_path.open("w"):  # Returns once the server has opened it.
        server.stop()


def test_clients_leave_the_reserved_descriptors_to_a_borrower(fleet):
    lender = fleet.add_server("lender", *[make_tenant(name, "32MiB") for name in "xyz"], node={"worker_threads": 8})
    lender.command_prefix = ["prlimit", "--nofile=256"]
    fleet.start()
    with ExitStack() as stack:
        for name in "xyz":
            while True:
                connection = stack.enter_context(socket.create_connection(lender.get_endpoint(name), timeout=60))
                connection.sendall(b"mn\r\n")
                if connection.recv(100) != b"MN\r\n":
                    break
        wait_until(lambda: len(os.listdir(f"/proc/{lender.process.pid}/fd")) <= 256 - 64)
        borrow_from(fleet, lender)
        lender.config["tenant"] += [make_tenant(f"added{index}", "4MiB") for index in range(4)]
        lender.write_config()
        assert "raise ulimit -n" in lender.run_command("reload", expected_code=1).stderr


def test_reload_that_exceeds_the_address_space_is_rejected_whole(fleet):
    server = fleet.add_server("a", make_tenant("shop", "64MiB"))
    server.command_prefix = ["prlimit", f"--as={1024 * MIB}"]
    fleet.start()
    server.config["tenant"] += [make_tenant(f"added{index}", "4MiB", max_buffered="4MiB") for index in range(40)]
    server.write_config()
    for options in (["--dry-run"], []):
        assert "ulimit -v" in server.run_command("reload", *options, expected_code=1).stderr
    assert len(server.get_status()["tenants"]) == 1
    del server.config["tenant"][5:]
    server.write_config()
    server.run_command("reload")
    assert server.connect("added3").set("key", b"value")


def test_many_tenants_leave_address_space_for_their_buffers(fleet):
    server = fleet.add_server("a", *[make_tenant(f"shop{index}", "4MiB", max_buffered="4MiB") for index in range(20)])
    server.write_config()
    limit_bytes = (20 * (4 + 4) + 2 + 24 + 192 + 2 * 16 + 19 * 18) * MIB
    process = start_process("prlimit", f"--as={limit_bytes - 8 * MIB}", MEMTIDE, "serve", "--config",
                            server.config_path)
    try:
        assert process.wait(10) == 1
    finally:
        process.kill()
    server.command_prefix = ["prlimit", f"--as={limit_bytes}"]
    fleet.start()
    assert limit_bytes - server.get_resident_bytes("VmSize") > 20 * 4 * MIB


def test_many_tenants_are_upgraded_within_the_address_space(fleet):
    names = [f"shop{index}" for index in range(8)]
    server = fleet.add_server("a", *[make_tenant(name, "8MiB", max_buffered="4MiB") for name in names])
    server.command_prefix = ["prlimit", f"--as={512 * MIB}"]
    fleet.start()
    for name in names:
        assert server.connect(name).set("key", name)
    for _ in range(3):
        server.run_command("upgrade")
    assert [server.connect(name).get("key").decode() for name in names] == names
