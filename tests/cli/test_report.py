"""`memtide report`."""

import csv
import json
import random

from support.fleet import make_tenant
from support.moves import add_server, move_tenant
from support.processes import wait_until
from support.values import make_incompressible_value

MIB = 1 << 20
VALUE_BYTES = 8000
WORKING_SET_MIB = {"roomy": 12, '=cramped, "x"': 24}


def read_working_sets(server, pass_count):
    """Reads uniformly at random and fills misses. Returns each tenant's miss ratio."""
    miss_ratios = {}
    for tenant, working_set_mib in WORKING_SET_MIB.items():
        client = server.connect(tenant)
        keys = [f"key:{index}" for index in range(working_set_mib * MIB // VALUE_BYTES)]
        miss_count = 0
        batch_count = pass_count * len(keys) // 50
        for _ in range(batch_count):
            batch = random.sample(keys, 50)
            misses = set(batch) - set(client.get_many(batch))
            assert client.set_many({key: make_incompressible_value(key, VALUE_BYTES) for key in misses}) == []
            miss_count += len(misses)
        miss_ratios[tenant] = miss_count / (50 * batch_count)
    return miss_ratios


def get_report(server):
    return json.loads(server.run_command("report", "--since", "7d", "--json").stdout)


def test_the_advice_saves_memory_and_misses_and_survives_a_restart(fleet):
    roomy, cramped = WORKING_SET_MIB
    server = fleet.add_server("a", make_tenant(roomy, "128MiB", floor="8MiB"), make_tenant(cramped, "18MiB"),
                              node={"page_size": "64KiB"}, trading={"mode": "off", "idle_age": "4s"})
    fleet.start()
    read_working_sets(server, 5)
    assert read_working_sets(server, 2)[cramped] > 0.2

    def has_advice():
        read_working_sets(server, 2)
        advice = {tenant["tenant"]: tenant["advice"] for tenant in get_report(server)["tenants"]}
        return advice == {roomy: "shrink", cramped: "grow"} and get_report(server)["history_seconds"] >= 4

    wait_until(has_advice, "the advice")
    server.stop()
    server.start()
    report = get_report(server)
    assert report["removable_bytes"] > 100 * MIB and report["gets"] > 30_000
    rows = list(csv.DictReader(server.run_command("report", "--csv").stdout.splitlines()))
    assert [(row["tenant"], row["advice"]) for row in rows] == [(roomy, "shrink"), ("'" + cramped, "grow")]
    assert "can be removed: the pool is 146 MiB" in server.run_command("report").stdout

    for tenant in report["tenants"]:
        server.get_tenant_config(tenant["tenant"])["size"] = f"{tenant['suggested_bytes']}B"
    assert sum(tenant["suggested_bytes"] for tenant in report["tenants"]) < 64 * MIB
    server.restart()
    read_working_sets(server, 7)
    assert max(read_working_sets(server, 2).values()) < 0.01


def test_unread_items_in_borrowed_pages_are_needed(fleet):
    server = fleet.add_server("a", make_tenant("carts", "8MiB"), make_tenant("quiet", "64MiB", floor="8MiB"),
                              node={"page_size": "64KiB"}, trading={"idle_age": "4s"})
    fleet.start()
    client = server.connect("carts")
    carts = {f"cart:{index}": make_incompressible_value(f"cart:{index}", VALUE_BYTES) for index in range(2000)}

    def has_advice_to_grow():
        assert client.set_many(carts) == []
        sizing = next(tenant for tenant in get_report(server)["tenants"] if tenant["tenant"] == "carts")
        return sizing["advice"] == "grow" and sizing["needed_bytes"] >= len(carts) * VALUE_BYTES

    wait_until(has_advice_to_grow, "the advice to grow")


def test_the_history_follows_a_moved_tenant(fleet):
    source = add_server(fleet, "a", make_tenant("carts", "16MiB"))
    destination = add_server(fleet, "b")
    fleet.start()

    def count_gets():
        return [tenant["gets"] for tenant in get_report(source)["tenants"]]

    wait_until(lambda: get_report(source)["history_seconds"] > 0, "the first samples")
    assert source.connect("carts").get_many([f"key:{index}" for index in range(100)]) == {}
    wait_until(lambda: count_gets() == [100], "the gets in the report")
    for servers in ((source, destination), (destination, source)):
        move_tenant("carts", *servers)
        assert count_gets() == [100]
