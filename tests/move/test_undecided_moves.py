"""A move whose source or destination crashes between its record and its commit."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from support.fleet import is_listening, make_tenant
from support.moves import add_server, get_endpoints, move_tenant
from support.placement import forget_until_unlisted, get_placement_path, is_serving, wait_for_saved_move
from support.processes import wait_until


@pytest.fixture
def servers(fleet):
    """Shard "a" has moved from the first to the second, whose seeds are the last two."""
    first, second = add_server(fleet, "a", make_tenant("carts", "16MiB"), seeds=[]), add_server(fleet, "b")
    seeds = [add_server(fleet, name) for name in "cd"]
    second.config["node"]["seeds"] = [seed.peer_address for seed in seeds]
    fleet.start()
    move_tenant("carts", first, second, "--listen", fleet.reserve_address())
    for seed in seeds:
        wait_for_saved_move(seed, "carts", 1)
    return first, second, *seeds


@contextmanager
def hold_move_back(servers):
    """Both servers have recorded the move, and its source waits for seeds that cannot save it."""
    destination, source, *seeds = servers
    obstacles = [seed.config_path.with_suffix(".directory.json.new") for seed in seeds]

    def try_create_directory(path):
        try:
            path.mkdir()
        except FileExistsError:  # The seed is writing it.
            return False
        return True

    for obstacle in obstacles:
        wait_until(lambda: try_create_directory(obstacle))
    with ThreadPoolExecutor() as executor:
        command = executor.submit(source.run_command, "move", "carts", "--to", "a", expected_code=None)
        wait_until(lambda: "pending_move" in get_placement_path(source).read_text())
        yield
        assert command.result().returncode != 0
    for obstacle in obstacles:
        obstacle.rmdir()


def has_arrival(server):
    return bool(json.loads(get_placement_path(server).read_text())["arrivals"])


def test_destination_waits_for_a_source_whose_earlier_address_is_forgotten(fleet, servers):
    destination, source, *_ = servers
    with hold_move_back(servers):
        destination.kill()
    source.stop()
    source.peer_address = source.config["node"]["peer_listen"] = fleet.reserve_address()
    source.start()
    destination.start()
    state_path = destination.config_path.with_suffix(".state.json")
    wait_until(lambda: not has_arrival(destination), "the verdict from the new address")
    wait_until(lambda: state_path.exists() and json.loads(state_path.read_text())["forgotten_members"])
    fleet.wait_until_joined()

    with hold_move_back(servers):
        destination.kill()
    source.kill()
    destination.start()
    time.sleep(2)  # For several queries.
    assert has_arrival(destination) and not is_serving(destination, "carts")
    source.start()
    wait_until(lambda: not has_arrival(destination))
    assert [is_serving(server, "carts") for server in (source, destination)] == [True, False]


def test_destination_aborts_if_its_source_is_forgotten(fleet, servers):
    destination, source, home, _ = servers
    with hold_move_back(servers):
        destination.kill()
    endpoint = move_tenant("carts", source, home)
    source.stop()
    forget_until_unlisted(fleet, "b", lambda server: server.run_command("forget", "b", expected_code=None))
    assert has_arrival(destination)
    destination.start()
    wait_until(lambda: not has_arrival(destination))
    assert not is_serving(destination, "carts")
    fleet.wait_until_exact()
    assert get_endpoints(destination, "carts") == {"a": endpoint}


@pytest.mark.parametrize("keeps_files", [True, False])
def test_source_that_may_have_committed_gives_the_shard_to_the_destination(fleet, servers, keeps_files):
    destination, source, seed, _ = servers
    backup = source.read_state_files()
    endpoint = get_endpoints(source, "carts")["a"]
    with hold_move_back(servers):
        wait_until(lambda: "placement_failed" in seed.read_log(), "the move in the seed's memory")
        source.kill()
    if not keeps_files:
        source.replace_state_files(backup)
    source.start()
    assert not is_serving(source, "carts")
    wait_until(lambda: is_serving(destination, "carts"))
    assert is_listening(endpoint)
    fleet.wait_until_exact()
