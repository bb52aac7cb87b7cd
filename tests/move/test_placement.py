"""Which server serves a tenant after a move: across restarts, reloads, lost files and further moves."""

import re
import stat

import pytest

from support.fleet import is_listening, make_tenant, split_address
from support.moves import add_server, get_endpoints, list_tenants, move_tenant
from support.placement import get_placement_path, get_value, store_value
from support.processes import run_memtide, wait_until
from support.text_connection import TextConnection, format_store


@pytest.fixture
def servers(fleet):
    """Only the first has a tenant."""
    started = [add_server(fleet, "a", make_tenant("carts", "16MiB")), add_server(fleet, "b"), add_server(fleet, "c")]
    fleet.start()
    return started


def test_old_address_forwards_after_restarts_with_the_old_configuration(fleet, servers):
    source, destination, _ = servers
    old_endpoint = source.get_endpoint("carts")
    store_value(old_endpoint, b"1")
    new_endpoint = move_tenant("carts", source, destination, "--listen", fleet.reserve_address())
    assert get_value(new_endpoint) == b"1"
    assert get_endpoints(source, "carts") == {"a": new_endpoint}
    assert stat.S_IMODE(get_placement_path(destination).stat().st_mode) == 0o600

    assert "with 0 changes" in destination.run_command("reload").stdout
    assert source.run_command("reload").stderr.count('has moved to "b"') == 1
    source.restart()
    assert (list_tenants(source), get_value(old_endpoint)) == ([], b"1")
    assert "forwarding: tenant carts from a" in source.run_command("status").stdout

    destination.kill()
    assert TextConnection(old_endpoint).is_closed()
    refusal = source.run_command("endpoints", "--format", "twemproxy", expected_code=2)
    assert refusal.stdout == "" and 'serves shard "a"' in refusal.stderr
    destination.start()
    store_value(old_endpoint, b"2")
    assert get_value(new_endpoint) == b"2"


def test_configuration_files_can_follow_the_move(fleet, servers):
    source, destination, _ = servers
    old_endpoint = source.get_endpoint("carts")
    store_value(old_endpoint, b"1")
    address = fleet.reserve_address()
    move_tenant("carts", source, destination, "--listen", address)

    destination.config["tenant"] = [make_tenant("carts", "24MiB", listen=address)]
    destination.write_config()
    assert 'add shard = "a"' in destination.run_command("reload", expected_code=1).stderr
    destination.config["tenant"][0]["shard"] = "a"
    destination.apply_config()
    assert get_value(old_endpoint) == b"1"

    old_tenants = source.config["tenant"]
    source.config["tenant"] = []
    source.apply_config()
    assert not is_listening(old_endpoint)
    source.config["tenant"] = old_tenants
    source.restart()
    assert not is_listening(old_endpoint)

    destination.config["tenant"] = []
    destination.write_config()
    assert "has no tenant" in destination.run_command("reload", expected_code=1).stderr
    destination.run_command("reload", "--force")
    destination.restart()
    assert not is_listening(split_address(address))


def test_chain_of_moves_and_the_way_back(fleet, servers):
    first, second, third = servers
    first_endpoint = first.get_endpoint("carts")
    connection = TextConnection(first_endpoint)
    assert connection.send_request(format_store(b"cart", b"1")) == b"STORED"
    second_endpoint = move_tenant("carts", first, second)
    assert connection.get_value(b"cart") == b"1"
    third_endpoint = move_tenant("carts", second, third, "--listen", fleet.reserve_address())
    assert [connection.get_value(b"cart"), get_value(first_endpoint), get_value(second_endpoint)] == [b"1"] * 3

    request = format_store(b"cart", b"2")
    connection.send_bytes(request[:5])
    assert move_tenant("carts", third, first) == first_endpoint
    assert connection.send_request(request[5:]) == b"STORED"
    assert [get_value(endpoint) for endpoint in (first_endpoint, second_endpoint, third_endpoint)] == [b"2"] * 3
    third.run_command("stop-forwarding")
    assert not is_listening(third_endpoint)
    assert get_value(second_endpoint) == connection.get_value(b"cart") == b"2"
    first.restart()
    assert [list_tenants(server) for server in servers] == [["carts"], [], []]


def test_source_without_its_files_learns_of_the_move(fleet, servers):
    source, destination, witness = servers
    old_endpoint = source.get_endpoint("carts")
    move_tenant("carts", source, destination)

    def start_without_files(server, seeds):
        server.kill()
        server.replace_state_files({})
        server.config["node"]["seeds"] = [seed.peer_address for seed in seeds]
        server.start()

    start_without_files(witness, [destination])  # The move itself informs it only asynchronously.
    start_without_files(source, [witness])
    assert not is_listening(old_endpoint) and source.read_log().count("tenant_started") == 1

    fleet.wait_until_joined()
    start_without_files(source, [])  # It serves until the others contact it.
    wait_until(lambda: not is_listening(old_endpoint), "the end of the second tenant")
    fleet.wait_until_joined()
    wait_until(lambda: list_tenants(source) == [], "the removal of the second tenant")
    assert move_tenant("carts", destination, source) == old_endpoint
    assert get_endpoints(witness, "carts") == {"a": old_endpoint}


@pytest.mark.parametrize("side", [0, 1], ids=["source", "destination"])
def test_unwritable_file_refuses_the_move_and_unreadable_one_stops_the_start(servers, side):
    source, destination, _ = servers
    endpoint = source.get_endpoint("carts")
    store_value(endpoint, b"1")
    path = get_placement_path(servers[side])
    obstacle = path.with_name(path.name + ".new")
    obstacle.mkdir()
    assert "cannot write" in source.run_command("move", "carts", "--to", "b", expected_code=1).stderr
    assert get_value(endpoint) == b"1"
    wait_until(lambda: list_tenants(destination) == [], "the end of the arrival")

    obstacle.rmdir()
    assert get_value(move_tenant("carts", source, destination)) == b"1"
    servers[side].stop()
    path.write_text(path.read_text()[:-20])
    assert path.name in run_memtide("serve", "--config", servers[side].config_path, expected_code=1).stderr


def test_refusals_change_nothing(fleet):
    source = add_server(fleet, "a", make_tenant("carts", "16MiB"), make_tenant("sessions", "16MiB"))
    sibling = add_server(fleet, "b", make_tenant("carts", "16MiB"))
    add_server(fleet, "far", zone="west")
    drained = add_server(fleet, "drained")
    fleet.start()
    drained.run_command("drain")
    assert re.search(r"^drained .* draining ", source.run_command("status").stdout, re.MULTILINE)
    store_value(source.get_endpoint("carts"), b"1")
    taken_address = sibling.get_tenant_config("carts")["listen"]
    for arguments, expected_code, expected_text in [
        (["move", "carts", "--to", "b"], 1, "has a shard of tenant"),
        (["move", "carts", "--to", "far"], 1, "zone"),
        (["move", "carts", "--to", "drained"], 1, "drain --undo"),
        (["move", "sessions", "--to", "b", "--listen", taken_address], 1, "has that address"),
        (["move", "sessions", "--to", "b", "--listen", source.admin_address], 1, "cannot listen"),
        (["move", "carts", "--to", "z"], 2, "no running server"),
        (["move", "orders", "--to", "b"], 2, "orders"),
        (["evacuate", "a"], 1, 'no server has room for tenant "carts"'),
    ]:
        assert expected_text in source.run_command(*arguments, expected_code=expected_code).stderr
    assert (list_tenants(source), list_tenants(sibling)) == (["carts", "sessions"], ["carts"])
    assert get_value(source.get_endpoint("carts")) == b"1" and not source.get_status()["draining"]
