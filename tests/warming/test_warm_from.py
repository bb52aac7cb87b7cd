"""`warm_from` and the dumps, with real processes. The ordering rules have unit tests in virtual time."""

import json
import os
import subprocess
import time
from unittest.mock import ANY
from urllib.parse import unquote_to_bytes

import pytest

from support.fleet import TIMEOUT_SECONDS, make_tenant
from support.processes import is_sanitizer_build, run_memtide, wait_until
from support.programs import upgrade_server
from support.text_connection import TextConnection, format_store
from warming.sources import Memcached, Relay

MEMCACHED_TOOL = "/usr/share/memcached/scripts/memcached-tool"


@pytest.fixture
def memcached(fleet):
    with Memcached(fleet) as source:
        yield source


def start_server(fleet, **keys):
    server = fleet.add_server("new", make_tenant("carts", "64MiB", **{"warm_timeout": "10m", **keys}))
    fleet.start()
    return server


def get_warming(server):
    return server.get_tenant_status("carts")["warming"]


def wait_for_state(server, state):
    wait_until(lambda: get_warming(server)["state"] == state, f"the warming state {state}")


def test_migration_keeps_items_flags_and_ttls_and_the_way_back(fleet, memcached):
    items = {f"cart:{index}": b"%d" % index * 20 for index in range(3000)} | {"large": bytes(range(256)) * 3500}
    source = memcached.connect()
    assert source.set_many(items) == []
    start_time = time.monotonic()
    assert TextConnection(memcached.endpoint).send_request(b"ms AAEg 2 b F77 T5000\r\n41\r\n") == b"HD"
    server = start_server(fleet, warm_from=memcached.address)
    client = server.connect("carts")
    assert client.append("cart:1", b"+") and client.delete("cart:2") and not client.add("cart:3", b"x")
    assert source.get_many(["cart:1", "cart:2"]) == {}
    items["cart:1"] += b"+"
    del items["cart:2"]
    wait_for_state(server, "copied")
    assert server.get_metric("tenant_warming_invalidations_total", "carts") == 3
    assert "Warming:  1 copied;" in server.run_command("status").stdout
    assert source.get_many(items) == {key: items[key] for key in items.keys() - {"cart:1", "cart:3"}}
    assert client.get("large") == items["large"]
    _, flags, ttl = TextConnection(server.get_endpoint("carts")).send_request(b"mg AAEg b f t\r\n").split()
    assert flags == b"f77"
    assert 4998 - (time.monotonic() - start_time) <= int(ttl[1:]) <= 5002

    memcached.kill()
    assert client.get_many([*items, "cart:2"]) == items


def test_large_value_needs_no_buffer_of_its_size_and_outlasts_an_upgrade(fleet):
    value = os.urandom(30 << 20)
    old_server = fleet.add_server("old", make_tenant("shop", "128MiB", max_value_size="32MiB"))
    fleet.start()
    assert old_server.connect("shop").set("large", value)
    with Relay(old_server.get_endpoint("shop")) as link:
        link.stop_passing_after(len(value) - (1 << 20))
        server = fleet.add_server("new", make_tenant("carts", "128MiB", max_value_size="32MiB", warm_timeout="10m"))
        fleet.start()
        initial_heap_bytes = server.get_resident_bytes("RssAnon")
        server.get_tenant_config("carts")["warm_from"] = link.address
        server.apply_config()
        wait_until(lambda: not link.is_passing(), "most of the value")
        if not is_sanitizer_build():
            assert server.get_resident_bytes("RssAnon") - initial_heap_bytes < len(value) / 2
        upgrade_server(server)
        link.set_passing(True)
        assert server.connect("carts").get("large") == value


def test_status_does_not_show_copied_before_the_copy_is_complete(fleet, memcached):
    assert memcached.connect().set_many({f"cart:{index}": bytes(8000) for index in range(3000)}) == []
    server = start_server(fleet, warm_from=memcached.address, warm_bandwidth="16KiB/s")
    output = server.run_command("status").stdout
    assert "Warming:  1 " in output and "copied" not in output


def test_end_after_a_timeout_outlasts_a_crash_and_a_damaged_file_stops_the_start(fleet, memcached):
    source = memcached.connect()
    assert source.set("cart", b"old")
    memcached.pause()
    server = start_server(fleet, warm_from=memcached.address, warm_timeout="200ms")
    assert server.connect("carts").set("cart", b"new")
    server.kill()
    memcached.resume()
    assert source.set("cart", b"old")
    server.start()
    assert get_warming(server)["state"] == "ended"
    assert server.connect("carts").get("cart") is None
    server.stop()

    path = server.config_path.with_suffix(".warming.json")
    assert json.loads(path.read_text())["sources"] == [
        {"tenant": "carts", "source": memcached.address, "id": ANY, "ended": True}]
    path.write_text("{")
    assert str(path) in run_memtide("serve", "--config", server.config_path, expected_code=1).stderr


def test_reload_adds_a_memtide_source_and_removing_it_is_final(fleet):
    old_server = fleet.add_server("old", make_tenant("shop", "32MiB"))
    server = start_server(fleet)
    source, client = old_server.connect("shop"), server.connect("carts")
    assert source.set_many({"a": b"source", "b": b"source"}) == [] and client.set("a", b"earlier")
    config = server.get_tenant_config("carts")
    config["warm_from"] = source_address = old_server.get_tenant_config("shop")["listen"]
    server.write_config()
    refusal = server.run_command("reload", expected_code=None)
    assert refusal.returncode != 0 and "--force" in refusal.stderr and client.get("a") == b"earlier"
    server.run_command("reload", "--force")
    assert client.get("a") == b"source"
    wait_for_state(server, "copied")

    del config["warm_from"]
    server.apply_config()
    assert get_warming(server) is None
    assert client.delete("a") and client.get("b") == b"source" and source.get("a") == b"source"
    config["warm_from"] = source_address
    server.apply_config()
    assert get_warming(server)["state"] == "ended"
    assert client.get_many(["a", "b"]) == {"b": b"source"}


def test_start_without_the_setting_ends_warming(fleet, memcached):
    assert memcached.connect().set("cart", b"old")
    server = start_server(fleet, warm_from=memcached.address)
    del server.get_tenant_config("carts")["warm_from"]
    server.restart()
    assert server.connect("carts").set("cart", b"new")
    server.get_tenant_config("carts")["warm_from"] = memcached.address
    server.restart()
    assert server.connect("carts").get("cart") is None


def test_tenant_does_not_warm_from_itself(fleet):
    port = fleet.reserve_port()
    server = fleet.add_server("new", make_tenant("carts", "32MiB", listen=f"127.0.0.1:{port}", warm_timeout="10m",
                                                 warm_from=f"localhost:{port}"))
    server.write_config()
    assert "its own `listen`" in run_memtide("check-config", server.config_path, expected_code=2).stderr
    server.get_tenant_config("carts")["warm_from"] = f"[::ffff:127.0.0.1]:{port}"
    fleet.start()
    wait_for_state(server, "unreachable")
    assert server.connect("carts").get("cart") is None


def test_upgrade_continues_warming_and_a_dump(fleet, memcached):
    source = memcached.connect()
    assert source.set_many({"a": b"old", "b": b"old"}) == []
    server = start_server(fleet, warm_from=memcached.address)
    wait_for_state(server, "copied")
    # Each byte of the padding takes three in the dump, which so exceeds the sockets' buffers.
    keys = [b"%d" % index + b"/" * 200 for index in range(20_000)]
    dump = TextConnection(server.get_endpoint("carts"))
    dump.send_bytes(b"".join(format_store(key, b"x", b" noreply") for key in keys))
    assert dump.send_request(format_store(b"a", b"new")) == b"STORED"
    lines = [dump.send_request(b"lru_crawler metadump all\r\n")]
    upgrade_server(server)
    client = server.connect("carts")
    assert client.get("a") == b"new" and client.append("b", b"+") and client.get("b") == b"old+"
    assert source.get_many(["a", "b"]) == {}
    lines += iter(dump.read_line, b"END")
    listed_keys = [unquote_to_bytes(line.split()[0].removeprefix(b"key=")) for line in lines]
    assert sorted(key for key in listed_keys if key != b"b") == sorted([*keys, b"a"])


def test_refused_set_at_the_source_before_the_cutover_discards_the_copy(fleet, memcached):
    assert memcached.connect().set("a", b"old")
    server = start_server(fleet, warm_from=memcached.address)
    wait_for_state(server, "copied")
    assert b"too large" in TextConnection(memcached.endpoint).send_request(format_store(b"a", bytes(2 << 20)))
    assert server.connect("carts").get("a") is None


@pytest.mark.xfail(reason="a source's statistics do not count `md` with `I`", raises=AssertionError, strict=True)
def test_invalidation_at_the_source_before_the_cutover_discards_the_copy(fleet, memcached):
    memcached.connect().set("a", b"old")
    server = start_server(fleet, warm_from=memcached.address)
    try:
        wait_for_state(server, "copied")
    except AssertionError as error:
        pytest.fail(str(error))
    TextConnection(memcached.endpoint).send_request(b"md a I\r\n")
    assert TextConnection(server.get_endpoint("carts")).send_request(b"mg a\r\n") != b"HD"


@pytest.mark.xfail(reason="the copies are served until the source answers", raises=AssertionError, strict=True)
def test_write_at_a_source_that_is_cut_off_at_the_cutover_discards_the_copy(fleet, memcached):
    memcached.connect().set("a", b"old")
    with Relay(memcached.endpoint) as link:
        server = start_server(fleet, warm_from=link.address)
        try:
            wait_for_state(server, "copied")
        except AssertionError as error:
            pytest.fail(str(error))
        server.get_tenant_config("carts")["warm_timeout"] = "200ms"
        server.apply_config()
        link.set_passing(False)
        memcached.connect().set("a", b"new")
        assert server.connect("carts").get("a") != b"old"


def test_upgrade_before_the_cutover_keeps_no_outdated_copy(fleet, memcached):
    source = memcached.connect()
    assert source.set("a", b"old")
    server = start_server(fleet, warm_from=memcached.address)
    wait_until(lambda: get_warming(server)["copied_items"] > 0, "a copy")
    upgrade_server(server)
    assert source.set("a", b"new")
    assert server.connect("carts").get("a") == b"new"


def test_memcached_tool_dumps_both_tiers(remote_tenant):
    items = remote_tenant.store_remote_items() | {"local": b"value"}
    assert remote_tenant.server.connect("shop").set("local", b"value")
    host, port = remote_tenant.endpoint
    dump = subprocess.run(["perl", MEMCACHED_TOOL, f"{host}:{port}", "dump"], capture_output=True, check=True,
                          timeout=5 * TIMEOUT_SECONDS).stdout
    assert remote_tenant.get_remote_hit_count() > 0
    dumped_keys = {line.split()[1] for line in dump.split(b"\r\n") if line.startswith(b"add ")}
    assert dumped_keys >= {key.encode() for key in items}
    for key in ("local", "remote:0", "remote:999"):
        assert format_store(key.encode(), items[key], command=b"add") in dump
