"""`memtide upgrade` on a machine whose name, CPUs or state directory have changed since the server's start."""

import json
import os
import socket

import pytest

from support.fleet import make_tenant
from support.namespace import fill_file_system, mount_small_file_system
from support.processes import run_memtide, scale_timeout, wait_until
from support.programs import upgrade_server
from warming.sources import Memcached


def describe_server(server):
    """Returns the parts of `status` and `report` that do not change by themselves."""
    status = server.get_status()
    report = json.loads(run_memtide("report", "--json", "--admin", server.admin_address).stdout)
    return {"node": status["node"], "incarnation": status["incarnation"],
            "tenants": [(tenant["name"], tenant["item_count"], (tenant["warming"] or {}).get("state"))
                        for tenant in status["tenants"]],
            "report": [(row["tenant"], row["gets"], row["misses"]) for row in report["tenants"]]}


@pytest.mark.own_network
def test_another_host_name_other_cpus_and_a_full_disk_change_nothing(fleet, tmp_path):
    state_directory = mount_small_file_system(tmp_path / "state")
    socket.sethostname("home")
    items = {f"key:{index}": b"value" for index in range(100)}
    with Memcached(fleet) as memcached:
        assert memcached.connect().set_many(items) == []
        server = fleet.add_server("home", make_tenant("carts", "16MiB"),
                                  make_tenant("search", "16MiB", warm_from=memcached.address, warm_timeout="10m"),
                                  node={"state_directory": str(state_directory)})
        del server.config["node"]["name"], server.config["node"]["worker_threads"]
        fleet.start()
        fill_file_system(state_directory)
        wait_until(lambda: server.get_tenant_status("search")["warming"]["state"] == "copied", "the copy")
        client = server.connect("carts")
        assert client.set_many(items) == [] and client.get_many([*items, "absent"]) == items
        wait_until(lambda: ("carts", 101, 1) in describe_server(server)["report"], "the gets in the report")
        description = describe_server(server)

        socket.sethostname("renamed")
        os.sched_setaffinity(server.process.pid, {min(os.sched_getaffinity(0))})
        options = ["--json", "--admin", server.admin_address, "--timeout", f"{scale_timeout(60)}s"]
        for _ in range(2):
            assert "warning" not in json.loads(run_memtide("upgrade", *options).stdout)
            assert describe_server(server) == description
        assert json.loads(run_memtide("reload", *options).stdout)["changes"] == []
        assert client.get_many(items) == items and server.connect("search").get_many(items) == items
        wait_until(lambda: ("carts", 201, 1) in describe_server(server)["report"], "only the new gets")


def test_a_write_that_hangs_refuses_the_upgrade(fleet):
    server = fleet.add_server("home", make_tenant("carts", "16MiB"))
    fleet.start()
    client = server.connect("carts")
    assert client.set("cart", b"book")
    path = server.config_path.with_suffix(".usage.json.new")
    os.mkfifo(path)  # Opening it waits for a reader.
    assert "state_directory has not finished" in server.run_command("upgrade", expected_code=1).stderr
    assert client.get("cart") == b"book"
    path.rename(path.with_suffix(".fifo")).read_text()
    upgrade_server(server)
    assert client.get("cart") == b"book"
