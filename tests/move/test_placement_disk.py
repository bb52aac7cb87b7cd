"""A stalled or full state directory blocks no reload, shutdown or move without a bound."""

import pytest

from support.fleet import is_listening, make_tenant
from support.moves import add_server, list_tenants, move_tenant
from support.placement import get_placement_path, get_value, is_serving, store_value
from support.processes import BINARY_DIRECTORY, is_sanitizer_build, wait_until
from support.programs import install_memtide, upgrade_server


@pytest.fixture
def servers(fleet):
    return [add_server(fleet, "a", make_tenant("carts", "16MiB"), make_tenant("prices", "16MiB")),
            add_server(fleet, "b"), add_server(fleet, "c")]


@pytest.mark.skipif(is_sanitizer_build(), reason="a sanitizer's runtime must be the first library")
def test_stalled_disk_blocks_no_reload_move_or_shutdown(fleet, servers):
    stalled, second, third = servers
    stall_path = fleet.directory / "stall"
    stalled.command_prefix = ["env", f"LD_PRELOAD={BINARY_DIRECTORY / 'libstalled_sync.so'}",
                              f"STALL_FILE={stall_path}"]
    fleet.start()
    store_value(stalled.get_endpoint("prices"), b"1")
    move_tenant("carts", stalled, second)
    stall_path.touch()
    move_tenant("carts", second, third)
    wait_until(lambda: "move_learned" in stalled.read_log())

    endpoint = stalled.get_endpoint("carts")
    del stalled.config["tenant"][0]
    stalled.apply_config()
    assert not is_listening(endpoint)
    assert "has not finished" in stalled.run_command("move", "prices", "--to", "b", expected_code=1).stderr
    assert get_value(stalled.get_endpoint("prices")) == b"1"
    wait_until(lambda: list_tenants(second) == [], "the end of the arrival")
    stalled.stop()
    stall_path.unlink()
    stalled.start()
    assert is_serving(stalled, "prices")


def test_move_from_a_full_disk_is_refused_also_after_an_upgrade(fleet, servers):
    source, destination, other = servers
    install_memtide(source)
    fleet.start()
    move_tenant("prices", source, other)
    source.run_command("reload")  # Waits for the placement file.
    path = get_placement_path(source)
    path.with_name(path.name + ".new").mkdir()
    upgrade_server(source)
    assert "cannot write" in source.run_command("move", "carts", "--to", "b", expected_code=1).stderr
    wait_until(lambda: destination.get_status()["moves"] == [], "the end of the arrival")
    assert is_serving(source, "carts")
