"""A source whose warming has ended is never used again, whatever happens to the server's disk."""

import json
import subprocess

import pytest

from support.fleet import make_tenant
from support.namespace import fill_file_system, mount_small_file_system
from support.processes import run_memtide, wait_until
from support.programs import upgrade_server
from support.text_connection import TextConnection, format_store
from warming.sources import Memcached

MARKER_KEY = "memtide:warm_from:carts"


@pytest.fixture
def memcached(fleet):
    with Memcached(fleet) as source:
        assert source.connect().set_many({"cart": b"old", "other": b"old"}) == []
        yield source


def add_server(fleet, memcached, **node):
    return fleet.add_server("new", make_tenant("carts", "16MiB", warm_from=memcached.address, warm_timeout="10m"),
                            node=node)


def get_state(server):
    return server.get_tenant_status("carts")["warming"]["state"]


def get_file_path(server):
    return server.config_path.with_suffix(".warming.json")


def delete_without_the_source(server):
    """Ends warming by a reload, and leaves `warm_from` in force."""
    config = server.get_tenant_config("carts")
    source_address = config.pop("warm_from")
    server.apply_config()
    server.connect("carts").delete("cart")
    config["warm_from"] = source_address


def test_replacement_without_the_file_does_not_use_the_source(fleet, memcached):
    server = add_server(fleet, memcached)
    fleet.start()
    assert server.connect("carts").get("cart") == b"old"
    delete_without_the_source(server)
    server.kill()
    get_file_path(server).unlink()
    for _ in range(2):
        server.restart()
        assert server.connect("carts").get("cart") is None
        wait_until(lambda: get_state(server) == "ended", "the end")


def test_restored_file_does_not_revive_a_source_that_has_ended_by_a_timeout(fleet, memcached):
    server = add_server(fleet, memcached)
    server.get_tenant_config("carts")["warm_timeout"] = "200ms"
    memcached.pause()
    fleet.start()
    backup = get_file_path(server).read_text()
    assert server.connect("carts").set("cart", b"new")
    memcached.resume()
    wait_until(lambda: memcached.connect().get(MARKER_KEY) == b"ended", "the marker of the end")
    server.kill()
    get_file_path(server).write_text(backup)
    server.get_tenant_config("carts")["warm_timeout"] = "10m"
    server.start()
    assert server.connect("carts").get("cart") is None


def test_restored_file_does_not_revive_a_source_that_a_reload_has_removed(fleet, memcached):
    server = add_server(fleet, memcached)
    fleet.start()
    backup = get_file_path(server).read_text()
    delete_without_the_source(server)
    server.stop()
    get_file_path(server).write_text(backup)
    server.start()
    assert server.connect("carts").get("cart") is None


@pytest.mark.xfail(reason="a source that has never answered has no marker", raises=AssertionError, strict=True)
@pytest.mark.parametrize("has_backup", [False, True])
def test_source_that_the_lost_server_never_reached_is_not_used_again(fleet, memcached, has_backup):
    server = add_server(fleet, memcached)
    server.get_tenant_config("carts")["warm_timeout"] = "200ms"
    memcached.kill()
    fleet.start()
    backup = get_file_path(server).read_text()
    server.connect("carts").set("cart", b"new")
    server.kill()
    get_file_path(server).unlink()
    if has_backup:
        get_file_path(server).write_text(backup)
    memcached.start()  # With its earlier item, as after a partition.
    memcached.connect().set("cart", b"old")
    server.get_tenant_config("carts")["warm_timeout"] = "10m"
    server.start()
    assert server.connect("carts").get("cart") is None


def test_upgrade_keeps_the_end_and_restores_a_removed_file(fleet, memcached):
    server = add_server(fleet, memcached)
    fleet.start()
    delete_without_the_source(server)
    server.apply_config()
    text = get_file_path(server).read_text()
    get_file_path(server).unlink()
    upgrade_server(server)
    assert get_state(server) == "ended" and server.connect("carts").get("cart") is None
    wait_until(get_file_path(server).exists, "the file")
    assert get_file_path(server).read_text() == text


def test_file_of_release_0_4_0_continues_warming(fleet, memcached):
    server = add_server(fleet, memcached)
    source = {"ended": False, "source": memcached.address, "tenant": "carts"}
    get_file_path(server).write_text(json.dumps({"node": "new", "sources": [source], "version": 1}))
    for key in ("cart", "other"):
        server.restart()
        assert server.connect("carts").get(key) == b"old"


@pytest.mark.own_network
@pytest.mark.parametrize("apply_step", ["apply_config", "restart"])
def test_full_disk_takes_the_end(fleet, tmp_path, apply_step):
    state_directory = mount_small_file_system(tmp_path / "state")
    with Memcached(fleet) as memcached:
        assert memcached.connect().set("cart", b"old")
        server = add_server(fleet, memcached, state_directory=str(state_directory))
        fleet.start()
        fill_file_system(state_directory)
        config = server.get_tenant_config("carts")
        del config["warm_from"]
        getattr(server, apply_step)()
        assert server.connect("carts").set("cart", b"new")
        config["warm_from"] = memcached.address
        server.restart()
        assert get_state(server) == "ended" and server.connect("carts").get("cart") is None


@pytest.mark.own_network
def test_read_only_disk_holds_back_only_writes_upgrades_and_the_start(fleet, tmp_path):
    state_directory = mount_small_file_system(tmp_path / "state")
    with Memcached(fleet) as memcached:
        server = add_server(fleet, memcached, state_directory=str(state_directory))
        server.get_tenant_config("carts")["warm_timeout"] = "200ms"
        fleet.start()
    # The mount is busy while the server writes a file.
    wait_until(lambda: subprocess.run(["mount", "-o", "remount,bind,ro", state_directory]).returncode == 0, "the mount")
    connection = TextConnection(server.get_endpoint("carts"))
    connection.send_bytes(format_store(b"cart", b"new"))
    wait_until(lambda: get_state(server) == "ending", "the attempt to save the end")
    server.get_tenant_config("carts")["max_connections"] = 100
    server.apply_config()
    assert "cannot record the end" in server.run_command("upgrade", expected_code=1).stderr
    assert get_state(server) == "ending"
    server.kill()
    assert "cannot record" in run_memtide("serve", "--config", server.config_path, expected_code=1).stderr
