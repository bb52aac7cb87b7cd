"""The settings of a moved tenant: outdated tables, expired certificates and changed addresses."""

import time

import pytest

from support.certificates import issue_certificate
from support.fleet import make_tenant
from support.moves import TRADING, add_server, list_tenants, move_tenant
from support.placement import get_placement_path, get_value, store_value
from support.processes import run_memtide, scale_timeout, wait_until

SECONDS_PER_DAY = 86400


@pytest.mark.parametrize("has_other_server", [True, False])
def test_evacuation_passes_over_a_server_with_an_outdated_table(fleet, has_other_server):
    first = add_server(fleet, "a", make_tenant("carts", "16MiB", max_remote="0B"))
    home = add_server(fleet, "b")
    others = [add_server(fleet, "c")] if has_other_server else []
    fleet.start()
    address = fleet.reserve_address()
    store_value(move_tenant("carts", first, home, "--listen", address), b"1")
    home.config["tenant"] = [make_tenant("carts", "16MiB", shard="a", listen=address)]
    home.apply_config()
    result = first.run_command("evacuate", "b", expected_code=0 if has_other_server else 1)
    assert "max_remote" in result.stderr
    assert [list_tenants(server) for server in (first, *others)] == [[]] + [["carts"]] * has_other_server
    assert home.get_status()["draining"] == has_other_server
    assert get_value(first.get_endpoint("carts")) == b"1"


def test_expired_certificate_stops_no_server_and_returns_with_no_move(fleet):
    lifetime_seconds = scale_timeout(8)
    expiry_time = time.time() + lifetime_seconds
    certificate = issue_certificate(fleet.directory, "old", valid_days=(-1, lifetime_seconds / SECONDS_PER_DAY))
    source = add_server(fleet, "a", make_tenant("carts", "16MiB", **certificate.get_tenant_keys()))
    home = add_server(fleet, "b", make_tenant("search", "16MiB"))
    fleet.start()
    address = fleet.reserve_address()
    move_tenant("carts", source, home, "--listen", address)
    time.sleep(max(0, expiry_time + 1.1 - time.time()))
    home.run_command("reload")
    run_memtide("check-config", home.config_path)
    home.restart()
    assert list_tenants(home) == ["carts", "search"]

    renewed = issue_certificate(fleet.directory, "new")
    home.config["tenant"].append(make_tenant("carts", "16MiB", shard="a", listen=address, **renewed.get_tenant_keys()))
    home.apply_config()
    fleet.wait_until_joined()
    assert "an expired certificate" in home.run_command("move", "carts", "--to", "a", expected_code=1).stderr


@pytest.mark.own_network
def test_received_tenant_follows_its_servers_new_address(fleet):
    source = add_server(fleet, "a", make_tenant("carts", "16MiB"), seeds=[])
    home = add_server(fleet, "b", peer_listen="127.0.0.2:7400", seeds=[source.peer_address])
    fleet.start()
    move_tenant("carts", source, home, "--listen", "127.0.0.2:11211")
    home.stop()
    home.config["node"]["peer_listen"] = "127.0.0.3:7400"
    home.start()
    store_value(("127.0.0.3", 11211), b"1")
    wait_until(lambda: "127.0.0.3" in get_placement_path(source).read_text())
    assert get_value(source.get_endpoint("carts")) == b"1"


def test_tenant_keeps_the_idle_age_that_it_has_inherited(fleet):
    source = fleet.add_server("a", make_tenant("carts", "16MiB"), trading=TRADING | {"idle_age": "7d"})
    home = fleet.add_server("b", trading=TRADING | {"idle_age": "5s"})
    fleet.start()
    address = fleet.reserve_address()
    move_tenant("carts", source, home, "--listen", address)
    home.config["tenant"] = [make_tenant("carts", "16MiB", shard="a", listen=address, idle_age="7d")]
    home.write_config()
    assert "with 0 changes" in home.run_command("reload").stdout
    move_tenant("carts", home, source)
    del home.config["tenant"][0]["idle_age"]
    home.apply_config()
    assert "idle_age" in source.run_command("move", "carts", "--to", "b", expected_code=1).stderr
