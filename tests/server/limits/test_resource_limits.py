"""CPU affinity, `ulimit -n`, `ulimit -v` and the memory limit of a cgroup."""

import os
import socket
from contextlib import ExitStack, suppress
from pathlib import Path

import pytest

from support.fleet import make_tenant
from support.namespace import replace_cgroup_files
from support.processes import is_sanitizer_build
from support.values import make_incompressible_value

MIB = 1 << 20

without_sanitizers = pytest.mark.skipif(is_sanitizer_build(), reason="a sanitizer needs memory of its own")


def fill_tenant(server, tenant, total_bytes, value_bytes):
    client = server.connect(tenant)
    value = make_incompressible_value("value", value_bytes)
    batch_count = max(1, 256 * 1024 // value_bytes)
    for start in range(0, total_bytes // value_bytes, batch_count):
        keys = [f"{value_bytes}:{index}" for index in range(start, start + batch_count)]
        assert client.set_many(dict.fromkeys(keys, value)) == []
        client.get_many(keys[::8])
    return keys[-1]


def test_default_worker_count_follows_the_cpu_affinity(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    del server.config["node"]["worker_threads"]
    server.command_prefix = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))]
    fleet.start()
    thread_names = [path.read_text() for path in Path(f"/proc/{server.process.pid}/task").glob("*/comm")]
    assert sum(name.startswith("worker") for name in thread_names) == 1


def test_stats_report_the_connection_limit_that_the_descriptors_allow(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    server.command_prefix = ["prlimit", "--nofile=256"]
    fleet.start()
    first_client = server.connect("shop")
    limit = first_client.stats()[b"max_connections"]
    assert 100 < limit < 256 and f"max_connections={limit} " in server.read_log()
    clients = [server.connect("shop") for _ in range(limit - 1)]
    assert all(client.version() for client in clients)
    with socket.create_connection(server.get_endpoint("shop"), timeout=60) as connection:
        assert connection.recv(100) == b"ERROR Too many open connections\r\n"


@without_sanitizers
@pytest.mark.parametrize("worker_count, limit_mib", [(1, 500), (8, 610)])
def test_serves_within_an_address_space_limit(fleet, worker_count, limit_mib):
    server = fleet.add_server("a", make_tenant("shop", "256MiB"), node={"worker_threads": worker_count})
    server.command_prefix = ["prlimit", f"--as={limit_mib * MIB}"]
    fleet.start()
    fill_tenant(server, "shop", 300 * MIB, 20_000)
    server.config["tenant"][0]["size"] = "300MiB"
    server.write_config()
    assert "ulimit -v" in server.run_command("reload", expected_code=1).stderr


@without_sanitizers
@pytest.mark.own_network
def test_stays_within_an_accepted_memory_limit(fleet):
    limit_bytes = 290 * MIB
    replace_cgroup_files(fleet.directory, {"memory.high": f"{limit_bytes}\n"})
    server = fleet.add_server("a", make_tenant("shop", "256MiB"), node={"worker_threads": 8})
    fleet.start()
    assert "max_buffered_lowered" in server.read_log()
    fill_tenant(server, "shop", 40 * MIB, 200)
    key = fill_tenant(server, "shop", 300 * MIB, 900_000)
    with ExitStack() as stack:
        for index in range(200):
            connection = stack.enter_context(socket.create_connection(server.get_endpoint("shop"), timeout=0.02))
            with suppress(OSError):  # The server may stall or close any of these.
                connection.sendall(b"get %s\r\n" % key.encode() * 20 if index % 2 else
                                   b"set partial:%d 0 0 1000000\r\n" % index + bytes(990_000))
        assert server.connect("shop").version()
    print(f"peak resident memory: {server.get_resident_bytes('VmHWM') / MIB:.1f} MiB")
    assert server.get_resident_bytes("VmHWM") <= limit_bytes

    server.config["tenant"][0]["size"] = "260MiB"
    server.write_config()
    assert "cgroup's memory of 290 MiB" in server.run_command("reload", expected_code=1).stderr
