"""A server that starts with an empty or outdated state directory, and what it waits for."""

import json

import pytest

from support.fleet import is_listening, make_tenant, split_address
from support.moves import add_server, get_endpoints, list_tenants, move_tenant
from support.namespace import replace_hosts_file
from support.placement import (forget_until_unlisted, get_placement_path, get_value, is_serving, restart_with_files,
                               store_value, wait_for_current_members, wait_for_saved_move)
from support.processes import run_memtide, wait_until
from support.programs import install_memtide, upgrade_server


@pytest.fixture
def servers(fleet):
    """The first three are the seeds."""
    started = [add_server(fleet, "a", make_tenant("carts", "16MiB")), add_server(fleet, "b"), add_server(fleet, "c"),
               add_server(fleet, "d", make_tenant("prices", "16MiB"))]
    for server in started:
        install_memtide(server)
    fleet.start()
    return started


def wait_for_saved_members(server, member_count):
    path = server.config_path.with_suffix(".state.json")
    wait_until(lambda: path.exists() and len(json.loads(path.read_text())["members"]) == member_count)


def test_source_without_its_files_serves_nothing_until_a_majority_of_the_seeds_answers(fleet, servers):
    source, destination, witness, other = servers
    move_tenant("carts", source, other)
    for server in servers:
        server.kill()
    source.replace_state_files({})
    source.start_without_seeds()
    wait_until(lambda: "waiting_for_seeds" in source.read_log() and witness.peer_address in source.read_log())
    assert not is_listening(source.get_endpoint("carts")) and not is_serving(source, "carts")
    assert source.send_request("/healthz") == source.send_request("/readyz") == (503, "waiting\n")
    assert "waiting: " in source.run_command("audit", "--settle", "10ms", expected_code=2).stdout
    assert "waits for its seeds" in source.run_command("upgrade", expected_code=1).stderr
    source.run_command("reload")
    assert not is_listening(source.get_endpoint("carts"))

    witness.start()  # It has had no part in the move, and no running server can tell it.
    source.wait_until_healthy()
    assert not is_listening(source.get_endpoint("carts"))
    wait_until(lambda: list_tenants(source) == [] and get_placement_path(source).exists())


def test_first_seed_of_a_new_fleet_waits_for_the_second_or_for_a_forced_reload(fleet):
    first, second, third = [add_server(fleet, name, make_tenant("carts", "16MiB")) for name in "abc"]
    first.start_without_seeds()
    assert not is_listening(first.get_endpoint("carts"))
    first.run_command("reload", "--force")
    store_value(first.get_endpoint("carts"), b"1")
    first.stop()

    second.start_without_seeds()
    third.start()
    second.wait_until_healthy()
    store_value(second.get_endpoint("carts"), b"1")


def test_a_majority_of_the_saved_members_stands_in_for_the_seeds(fleet):
    seed = add_server(fleet, "seed")
    source, destination = [add_server(fleet, name, *tenants, seeds=[seed.peer_address])
                           for name, tenants in [("a", [make_tenant("carts", "16MiB")]), ("b", [])]]
    fleet.start()
    wait_for_saved_members(source, 2)
    backup = source.read_state_files()
    seed.kill()
    move_tenant("carts", source, destination)
    restart_with_files(source, backup)
    assert not is_listening(source.get_endpoint("carts"))


def test_move_is_refused_unless_a_majority_saves_it(servers):
    source, *seeds, destination = servers
    store_value(source.get_endpoint("carts"), b"1")
    for seed in seeds:
        seed.config_path.with_suffix(".directory.json.new").mkdir()
    assert "too few servers have saved" in source.run_command("move", "carts", "--to", "d", expected_code=1).stderr
    assert get_value(source.get_endpoint("carts")) == b"1"
    seeds[0].restart()  # A failed save delays no start.
    source.restart()
    assert is_serving(source, "carts")


def test_directory_survives_an_upgrade_without_its_file(fleet, servers):
    source, destination, witness, other = servers
    move_tenant("carts", source, other)
    wait_for_saved_move(witness, "carts", 1)
    for server in (source, destination, other):
        server.kill()
    witness.config_path.with_suffix(".directory.json").unlink()
    upgrade_server(witness)
    source.replace_state_files({})
    source.start()
    assert not is_listening(source.get_endpoint("carts"))


def test_replaced_home_keeps_the_port_of_its_lost_shard_free_and_reports_the_shard(fleet, servers):
    source, home, witness, other = servers
    address = fleet.reserve_address()
    move_tenant("carts", source, home, "--listen", address)
    source.run_command("stop-forwarding")
    restart_with_files(home, {})
    fleet.wait_until_joined()
    assert 'serves shard "a" of tenant "carts"' in witness.run_command("audit", "--settle", "10ms",
                                                                       expected_code=2).stdout
    refusal = witness.run_command("endpoints", "--format", "twemproxy", expected_code=2)
    assert refusal.stdout == "" and 'serves shard "a"' in refusal.stderr
    assert list(get_endpoints(witness, "prices")) == ["d"]
    for name in "bc":  # All servers share one host.
        assert "may use that port" in other.run_command("move", "prices", "--to", name, "--listen", address,
                                                        expected_code=1).stderr

    home.config["tenant"] = [make_tenant("search", "16MiB", listen=address)]
    home.write_config()
    assert "may use that port" in home.run_command("reload", expected_code=1).stderr

    home.config["tenant"] = [make_tenant("carts", "16MiB", shard="a", listen=address)]
    home.apply_config()
    assert get_endpoints(witness, "carts") == {"a": split_address(address)}
    home.config["tenant"] = []
    home.apply_config()
    fleet.wait_until_exact()


def test_forget_removes_the_shards_of_a_dead_home(fleet, servers):
    source, _, witness, home = servers
    move_tenant("carts", source, home)
    wait_for_saved_move(witness, "carts", 1)
    home.kill()
    assert "missing shard" in witness.run_command("audit", expected_code=2).stdout
    witness.run_command("forget", "d")
    forget_until_unlisted(fleet, "d", lambda server: server.run_command("forget", "d", expected_code=None))
    fleet.wait_until_exact()
    source.restart()
    assert list_tenants(source) == []


@pytest.mark.parametrize("has_left", [False, True], ids=["served", "forwarded"])
def test_restored_server_forwards_no_port_that_another_tenant_has_taken(fleet, servers, has_left):
    source, restored, home, other = servers
    address = fleet.reserve_address()
    move_tenant("carts", source, restored, "--listen", address)
    backup = restored.read_state_files()
    move_tenant("carts", restored, home, "--listen", fleet.reserve_address())
    restored.run_command("stop-forwarding")
    move_tenant("prices", other, restored, "--listen", address)
    if has_left:
        move_tenant("prices", restored, other)
    restart_with_files(restored, backup)
    assert not is_listening(split_address(address))


def test_restored_server_starts_although_its_file_has_reused_a_port(fleet, servers):
    source, restored, home, _ = servers
    address = fleet.reserve_address()
    move_tenant("carts", source, restored, "--listen", address)
    backup = restored.read_state_files()
    restored.config["tenant"] = [make_tenant("search", "16MiB", listen=address)]
    restored.write_config()
    assert "has that address too" in run_memtide("check-config", restored.config_path, expected_code=2).stderr

    move_tenant("carts", restored, home, "--listen", fleet.reserve_address())
    restored.run_command("stop-forwarding")
    restored.apply_config()
    restart_with_files(restored, backup)
    assert list_tenants(restored) == ["search"]


def test_restored_server_learns_of_a_move_by_a_home_that_was_replaced(fleet, servers):
    first, restored, last, _ = servers
    endpoint = move_tenant("carts", first, restored, "--listen", fleet.reserve_address())
    backup = restored.read_state_files()
    move_tenant("carts", restored, first)
    wait_for_saved_move(last, "carts", 2)
    restored.kill()  # So that it cannot give the shard's secret to the replacement.
    restart_with_files(first, {})
    wait_for_current_members(fleet)
    move_tenant("carts", first, last)
    restored.replace_state_files(backup)
    restored.start()
    assert list_tenants(restored) == [] and not is_listening(endpoint)


@pytest.mark.parametrize("has_operator_key", [False, True])
def test_old_address_forwards_to_a_replaced_home(fleet, has_operator_key):
    (fleet.directory / "operator.key").write_text("operator" * 8)
    keys = {"operator_key_file": "operator.key"} if has_operator_key else {}
    source, home, _ = [add_server(fleet, name, *tenants, **keys)
                       for name, tenants in [("a", [make_tenant("carts", "16MiB")]), ("b", []), ("c", [])]]
    fleet.start()
    address = fleet.reserve_address()
    move_tenant("carts", source, home, "--listen", address)
    home.config["tenant"] = [make_tenant("carts", "16MiB", shard="a", listen=address)]
    restart_with_files(home, {})
    store_value(split_address(address), b"1")
    wait_until(lambda: get_placement_path(home).exists()
               and json.loads(get_placement_path(home).read_text())["placements"][0]["secret"])
    assert get_value(source.get_endpoint("carts")) == b"1"
    fleet.wait_until_joined()
    assert get_value(move_tenant("carts", home, source)) == b"1"


def rename_server(server, name):
    if server.is_running():
        server.kill()
    server.replace_state_files({})
    server.name = server.config["node"]["name"] = name
    server.start()


def test_replacements_under_other_names_keep_their_shards(fleet, servers):
    source, home, witness, _ = servers
    address = fleet.reserve_address()
    move_tenant("carts", source, home, "--listen", address)
    for name in ("a2", "a3"):
        rename_server(source, name)
        assert not is_listening(source.get_endpoint("carts"))
    source.restart()
    upgrade_server(source)
    source.run_command("reload")
    assert list_tenants(source) == []

    home.config["tenant"] = [make_tenant("carts", "16MiB", shard="a", listen=address)]
    rename_server(home, "b2")
    wait_for_current_members(fleet)
    fleet.wait_until_exact()
    assert get_endpoints(witness, "carts") == {"a": split_address(address)}
    assert move_tenant("carts", home, source) == source.get_endpoint("carts")
    assert get_endpoints(witness, "carts") == {"a": source.get_endpoint("carts")}


def test_replacement_under_another_name_takes_a_table_later(fleet, servers):
    source, home, *_ = servers
    address = fleet.reserve_address()
    move_tenant("carts", source, home, "--listen", address)
    wait_for_saved_move(source, "carts", 1)
    rename_server(home, "b2")
    home.config["tenant"] = [make_tenant("carts", "16MiB", shard="a", listen=address)]
    home.apply_config()
    assert is_serving(home, "carts")


def replace_forgotten_source(servers):
    """Returns a server "e" with the address and the file of "d", whose tenant "prices" has moved."""
    *seeds, retired = servers
    move_tenant("prices", retired, seeds[1])
    retired.stop()
    for seed in seeds:
        wait_for_saved_move(seed, "prices", 1)
        seed.run_command("forget", "d", expected_code=None)
    rename_server(retired, "e")
    return retired


def test_replacement_of_a_forgotten_source_serves_no_second_shard(servers):
    assert list_tenants(replace_forgotten_source(servers)) == []


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="n215: it looks like a replacement")
def test_new_server_at_the_address_of_a_forgotten_one_starts_a_new_shard(servers):
    server = replace_forgotten_source(servers)
    if list_tenants(server) != ["prices"]:
        pytest.fail("the new server ignores its table")
    assert server.get_tenant_status("prices")["shard"] == "e" and is_serving(server, "prices")


def test_running_server_that_is_forgotten_by_mistake_keeps_its_tenant(servers):
    source, _, witness, home = servers
    endpoint = move_tenant("carts", source, home)
    store_value(endpoint, b"1")
    wait_for_saved_move(witness, "carts", 1)
    [shard] = witness.get_json("/v1/shards")["moved_shards"]
    headers = {"Memtide-Nonce": witness.get_json("/v1/nonce")["nonce"], "Content-Type": "application/json"}
    assert witness.send_request("/v1/forget", "POST", json.dumps({"node": "d"}), headers)[0] == 200
    wait_until(lambda: home.get_status()["moved_shards"][0]["revision"] > shard["revision"])
    assert get_value(endpoint) == b"1" and not home.get_status()["moved_shards"][0]["removed"]


@pytest.mark.own_network
def test_replaced_seed_asks_every_address_of_the_seeds_name(fleet):
    hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    replace_hosts_file(fleet.directory, {"seeds": hosts})
    source, home, _ = [add_server(fleet, host, peer_listen=f"{host}:7400", seeds=["seeds:7400"]) for host in hosts]
    source.config["tenant"] = [make_tenant("carts", "16MiB")]
    fleet.start()
    move_tenant("carts", source, home)
    restart_with_files(source, {})
    assert not is_listening(source.get_endpoint("carts"))


def test_reload_starts_no_shard_that_another_server_has(fleet, servers):
    source, home, _, other = servers
    other.config["tenant"].append(make_tenant("carts", "16MiB", shard="a"))
    other.write_config()
    assert "two homes" in other.run_command("reload", expected_code=1).stderr
    move_tenant("carts", source, home)
    wait_for_saved_move(other, "carts", 1)
    assert 'has moved to "b"' in other.run_command("reload").stderr
    assert 'tenant_started tenant="carts"' not in other.read_log()
    upgrade_server(other)
    assert list_tenants(other) == ["prices"]


def test_audit_and_endpoints_fail_if_two_servers_serve_a_shard(fleet):
    servers = [add_server(fleet, name, make_tenant("carts", "16MiB", shard="a")) for name in "ab"]
    fleet.start()
    assert 'a, b serve shard "a"' in servers[0].run_command("audit", "--settle", "10ms", expected_code=1).stdout
    assert servers[0].run_command("endpoints", "--format", "twemproxy", expected_code=2).stdout == ""


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="a seed counts for the majority although it has lost its disk")
def test_seed_without_its_files_waits_for_a_seed_that_has_saved_the_move(servers):
    source, informed, uninformed, destination = servers
    uninformed.kill()
    move_tenant("carts", source, destination)
    for server in (source, informed, destination):
        server.kill()
    source.replace_state_files({})
    uninformed.start_without_seeds()
    source.start_without_seeds()
    wait_until(lambda: source.is_healthy() or "waiting_for_seeds" in source.read_log())
    if is_listening(source.get_endpoint("carts")):
        pytest.fail("the source serves the moved shard")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a reload checks the directory's ports")
def test_start_gives_no_reserved_port_to_a_new_table(fleet, servers):
    source, _, _, home = servers
    address = fleet.reserve_address()
    move_tenant("carts", source, home, "--listen", address)
    home.config["tenant"].append(make_tenant("search", "16MiB", listen=address))
    home.kill()
    home.replace_state_files({})
    home.start_without_seeds()
    wait_until(lambda: home.is_healthy() or "placement_failed" in home.read_log())
    if is_listening(split_address(address)):
        pytest.fail("the port of carts serves search")
