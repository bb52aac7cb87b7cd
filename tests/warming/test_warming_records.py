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

# Of the shard `new` of `carts`. Later releases must find it.
MARKER_KEY = b"memtide:warm_from:833128b64d74a4cd"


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


def has_marker_of_the_end(memcached):
    return b" X" in TextConnection(memcached.endpoint).send_request(b"mg %s\r\n" % MARKER_KEY)


def delete_without_the_source(server):
    """Ends warming by a reload, and leaves `warm_from` in force."""
    config = server.get_tenant_config("carts")
    source_address = config.pop("warm_from")
    server.apply_config()
    server.connect("carts").delete("cart")
    config["warm_from"] = source_address


@pytest.mark.parametrize("changed_key", ["name", "listen"])
def test_replacement_without_the_file_does_not_use_the_source(fleet, memcached, changed_key):
    server = add_server(fleet, memcached)
    fleet.start()
    assert server.connect("carts").get("cart") == b"old"
    delete_without_the_source(server)
    server.kill()
    server.replace_state_files({})
    if changed_key == "name":
        server.config["node"]["name"] = "replacement"
    else:
        server.get_tenant_config("carts")["listen"] = fleet.reserve_address()
    for _ in range(2):
        server.restart()
        assert server.connect("carts").get("cart") is None
        wait_until(lambda: get_state(server) == "ended", "the end")


@pytest.mark.xfail(reason="it cannot be told from a second shard", raises=AssertionError, strict=True)
def test_replacement_with_another_name_and_address_does_not_use_the_source(fleet, memcached):
    server = add_server(fleet, memcached)
    fleet.start()
    delete_without_the_source(server)
    server.kill()
    server.replace_state_files({})
    server.config["node"]["name"] = "replacement"
    server.get_tenant_config("carts")["listen"] = fleet.reserve_address()
    server.start()
    assert server.connect("carts").get("cart") is None


@pytest.mark.parametrize("other_tenant", ["carts", "search"])
def test_start_and_end_of_another_shard_or_tenant_of_the_source_discard_no_copy(fleet, memcached, other_tenant):
    server = add_server(fleet, memcached)
    fleet.start()
    wait_until(lambda: get_state(server) == "copied", "the copy")
    other = fleet.add_server("other", make_tenant(other_tenant, "16MiB", warm_from=memcached.address,
                                                  warm_timeout="10m"))
    fleet.start()
    assert other.connect(other_tenant).get("cart") == b"old"
    del other.get_tenant_config(other_tenant)["warm_from"]
    other.apply_config()
    other.stop()  # It waits for the marker of the end.
    assert server.connect("carts").get("cart") == b"old"
    warming = server.get_tenant_status("carts")["warming"]
    assert (warming["state"], warming["copied_items"]) == ("copied", 2)


def test_full_source_that_refuses_the_markers_is_copied(fleet):
    with Memcached(fleet, size_mib=2, evicts=False) as memcached:
        connection = TextConnection(memcached.endpoint)
        item_count = 0
        # These have the size of a marker.
        while connection.send_request(format_store(b"%034d" % item_count, bytes(16))) == b"STORED":
            item_count += 1
        server = add_server(fleet, memcached)
        fleet.start()
        wait_until(lambda: get_state(server) == "copied", "the copy")
        assert "cannot store a marker" in server.get_tenant_status("carts")["warming"]["last_error"]
        assert len(server.connect("carts").get_many(["%034d" % index for index in range(item_count)])) == item_count


def test_restored_file_does_not_revive_a_source_that_has_ended_by_a_timeout(fleet, memcached):
    server = add_server(fleet, memcached)
    server.get_tenant_config("carts")["warm_timeout"] = "200ms"
    memcached.pause()
    fleet.start()
    backup = get_file_path(server).read_text()
    assert server.connect("carts").set("cart", b"new")
    memcached.resume()
    wait_until(lambda: has_marker_of_the_end(memcached), "the marker of the end")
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
