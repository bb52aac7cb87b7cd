"""`memtide evacuate` and `memtide endpoints`."""

import json

from support.fleet import make_tenant
from support.moves import add_server, get_endpoints, list_tenants, move_tenant
from support.processes import start_process, wait_until
from support.rolling_evacuation import run_rolling_evacuation


def test_rolling_evacuation_behind_twemproxy_loses_no_cart(fleet):
    counts, pauses = run_rolling_evacuation(fleet, server_count=3, size="16MiB", client_count=1, carts_per_client=1000,
                                            batches_per_step=20)
    assert len(pauses) == 3 and counts["hits"] >= 1000
    assert (counts["lost"], counts["stale"]) == (0, 0)


def test_evacuation_continues_and_keeps_shards_apart(fleet):
    source = add_server(fleet, "a", make_tenant("carts", "16MiB"), make_tenant("sessions", "16MiB"),
                        make_tenant("archive", "64MiB", floor="8MiB"))
    sibling = add_server(fleet, "b", make_tenant("carts", "16MiB"))
    other = add_server(fleet, "c", make_tenant("sessions", "16MiB"))
    fleet.start()
    for tenant in ("carts", "sessions"):
        assert source.connect(tenant).set("key", tenant)
    assert "`memtide evacuate` moves" in source.run_command("drain").stdout
    source.run_command("drain", "--undo")
    sibling.run_command("reserve", "carts", "32MiB", "--for", "1h", "--node", "b")
    wait_until(lambda: source.get_status()["lent_pages"] > 0, "lent pages")
    move_tenant("sessions", source, sibling)  # As an interrupted evacuation has.

    report = json.loads(other.run_command("evacuate", "a", "--json").stdout)
    assert sorted(move["tenant"] for move in report["moves"]) == ["archive", "carts"]
    assert "carts" in list_tenants(other) and list_tenants(source) == []
    assert (source.get_status()["draining"], source.get_status()["lent_pages"]) == (True, 0)
    assert json.loads(other.run_command("evacuate", "a", "--json").stdout)["moves"] == []
    for tenant in ("carts", "sessions"):
        assert source.connect(tenant).get("key") == tenant.encode()
    fleet.wait_until_exact()

    endpoints = get_endpoints(other, "carts")
    pools = json.loads(other.run_command("endpoints", "carts", "--format", "mcrouter").stdout)["pools"]
    assert pools == {"carts": {"servers": ["%s:%d" % endpoints[shard] for shard in "ab"]}}
    pool_path = fleet.directory / "pools.yml"
    pool_path.write_text(other.run_command("endpoints", "--format", "twemproxy").stdout)
    assert start_process("/usr/sbin/nutcracker", "--test-conf", "--conf-file", pool_path).wait() == 0
