"""What `memtide audit`, `status` and the metrics say about absent servers and split fleets, and `memtide forget`."""

import json

import pytest

from support.fleet import make_tenant, split_address
from support.namespace import drop_packets
from support.processes import wait_until
from support.remote_tenant import RemoteTenant


def start_servers(fleet, names):
    servers = [fleet.add_server(name, make_tenant(f"shop-{name}", "8MiB")) for name in names]
    fleet.start()
    return servers


def run_audit(server, expected_code):
    return server.run_command("audit", "--settle", "200ms", expected_code=expected_code).stdout


def wait_for_member_count(servers, member_count):
    wait_until(lambda: all(server.get_status()["member_count"] == member_count for server in servers))


def test_a_dead_server_is_remembered_until_it_is_forgotten(fleet):
    first, second, dead = start_servers(fleet, "abc")
    assert "is running" in first.run_command("forget", "c", expected_code=1).stderr
    dead.kill()
    wait_for_member_count([first, second], 2)
    assert "with 8 MiB and the tenants shop-c" in run_audit(first, expected_code=2)
    assert "3 servers, 1 unreachable" in second.run_command("status").stdout

    [newcomer] = start_servers(fleet, "d")
    wait_until(lambda: newcomer.get_metric("dead_members") == 1)
    [absent] = json.loads(newcomer.run_command("audit", "--json", expected_code=2).stdout)["unreachable"]
    assert (absent["node"], absent["state"], absent["tenants"]) == ("c", "dead", ["shop-c"])
    assert absent["age_seconds"] >= 5

    assert "no other server named 'x'" in first.run_command("forget", "x", expected_code=1).stderr
    first.run_command("forget", "c")
    wait_until(lambda: all(server.get_metric("dead_members") == 0 for server in (first, second, newcomer)))
    assert "exact: 3 servers" in run_audit(newcomer, expected_code=0)
    dead.start()
    fleet.wait_until_joined()


def test_a_dead_server_is_remembered_after_all_others_have_restarted(fleet):
    survivor = fleet.add_server("a", make_tenant("shop", "8MiB"), node={"seeds": []})
    [dead] = start_servers(fleet, "b")
    dead.kill()
    survivor.stop()
    survivor.start()
    assert "unreachable: b" in run_audit(survivor, expected_code=2)
    survivor.run_command("forget", "b")
    survivor.restart()
    run_audit(survivor, expected_code=0)


def list_known_names(server):
    document = server.get_json("/v1/members")
    return sorted(member["node"] for member in document["members"] + document["former_members"])


def test_an_old_state_file_does_not_bring_back_a_forgotten_server(fleet):
    first, second, forgotten = start_servers(fleet, "abc")
    second.stop()
    forgotten.kill()
    first.run_command("forget", "c")
    first.stop()
    first.start_without_seeds()
    second.start()
    wait_until(lambda: list_known_names(first) == list_known_names(second) == ["a", "b"], timeout=30)
    forgotten.start()
    fleet.wait_until_joined()


def move_server(fleet, keeps_saved_seeds, new_key_file="new", keeps_old_seed=False):
    """Moves server b from a's fleet, with the key file "old", to c's. Returns the three servers."""
    for name in ("old", "new"):
        (fleet.directory / name).write_text(name * 16)
    old_seed = fleet.add_server("a", make_tenant("shop", "8MiB"), node={"cluster_key_file": "old", "seeds": []})
    moved = fleet.add_server("b", make_tenant("shop", "8MiB"), node={"cluster_key_file": "old"})
    fleet.start()
    moved.stop()
    old_seed.run_command("forget", "b")
    if not keeps_saved_seeds:
        state_path = moved.config_path.with_suffix(".state.json")
        state = json.loads(state_path.read_text())
        new_keys = ("seeds", "forgotten_members", "key_fingerprints")
        state_path.write_text(json.dumps({key: value for key, value in state.items() if key not in new_keys}))
    new_seed = fleet.add_server("c", make_tenant("shop", "8MiB"), node={"cluster_key_file": new_key_file, "seeds": []})
    new_seed.start()
    second_seed = old_seed if keeps_old_seed else moved
    moved.config["node"].update(cluster_key_file=new_key_file, seeds=[new_seed.peer_address, second_seed.peer_address])
    moved.start_without_seeds()
    wait_for_member_count([moved, new_seed], 2)
    return old_seed, moved, new_seed


@pytest.mark.parametrize("new_key_file, keeps_old_seed", [("new", False), ("old", False), ("new", True)])
def test_a_server_that_moves_to_another_fleet_drops_its_saved_members(fleet, new_key_file, keeps_old_seed):
    _, moved, new_seed = move_server(fleet, True, new_key_file, keeps_old_seed)
    assert list_known_names(moved) == list_known_names(new_seed) == ["b", "c"]


def test_a_running_server_of_another_fleet_can_be_forgotten(fleet):
    _, moved, new_seed = move_server(fleet, keeps_saved_seeds=False)
    wait_until(lambda: list_known_names(new_seed) == ["a", "b", "c"], "the members of a file of release 0.2.0")
    new_seed.run_command("forget", "a")
    wait_until(lambda: list_known_names(moved) == ["b", "c"])


def test_a_stopped_seed_with_an_alias_is_not_unreachable_after_a_restart(fleet):
    seed = fleet.add_server("seed", make_tenant("shop", "8MiB"), node={"seeds": []})
    seed_name = f"localhost:{split_address(seed.peer_address)[1]}"
    server = fleet.add_server("a", make_tenant("shop", "8MiB"), node={"seeds": [seed_name]})
    fleet.start()
    wait_until(lambda: server.get_status()["unreachable_seeds"] == [])
    seed.stop()
    wait_until(lambda: server.get_status()["stopped_count"] == 1)
    server.stop()
    server.start_without_seeds()
    server.run_command("reload", "--force")
    assert "stopped: seed" in run_audit(server, expected_code=0)


def test_a_seed_that_names_itself_by_an_alias_keeps_its_saved_members(fleet):
    seed = fleet.add_server("seed", make_tenant("shop", "8MiB"))
    seed_name = f"localhost:{split_address(seed.peer_address)[1]}"
    seed.config["node"]["seeds"] = [seed_name]
    member = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    wait_until(lambda: seed.get_status()["unreachable_seeds"] == [])
    member.stop()
    seed.stop()
    seed.start()
    assert list_known_names(seed) == ["a", "seed"]


@pytest.mark.parametrize("added_seed", ["localhost:{port}", "127.0.0.1:1"])
def test_a_seed_that_gains_another_seed_keeps_its_saved_members(fleet, added_seed):
    seed, member = [fleet.add_server(name, make_tenant("shop", "8MiB")) for name in "ab"]
    seed.config["node"]["seeds"] = [seed.peer_address]
    fleet.start()
    member.stop()
    seed.stop()
    seed.config["node"]["seeds"].append(added_seed.format(port=split_address(seed.peer_address)[1]))
    seed.start_without_seeds()
    assert list_known_names(seed) == ["a", "b"]


def test_a_lone_seed_that_replaces_its_name_keeps_its_saved_members(fleet):
    seed, member = [fleet.add_server(name, make_tenant("shop", "8MiB")) for name in "ab"]
    seed.config["node"]["seeds"] = [seed.peer_address]
    fleet.start()
    member.stop()
    seed.stop()
    seed.config["node"]["seeds"] = [f"localhost:{split_address(seed.peer_address)[1]}"]
    seed.start()
    wait_until(lambda: list_known_names(seed) == ["a", "b"])


@pytest.mark.parametrize("is_reloaded", [False, True])
def test_a_server_whose_fleet_changes_its_key_keeps_its_saved_members(fleet, is_reloaded):
    key_path = fleet.directory / "key"
    key_path.write_text("old" * 16)
    seed, server = [fleet.add_server(name, make_tenant("shop", "8MiB"), node={"cluster_key_file": "key"})
                    for name in "ab"]
    fleet.start()
    seed.stop()
    wait_until(lambda: server.get_status()["stopped_count"] == 1)
    key_path.write_text("new" * 16)
    if is_reloaded:
        server.reload()
        wait_until(lambda: "config_reloaded" in server.read_log())
        server.config["node"]["seeds"] = [seed.peer_address, "127.0.0.1:1"]
    server.stop()
    server.start_without_seeds()
    assert list_known_names(server) == ["a", "b"]


def test_a_server_that_shuts_down_in_order_is_listed_as_stopped(fleet):
    running, stopped = start_servers(fleet, "ab")
    stopped.stop()
    wait_for_member_count([running], 1)
    assert "stopped: b" in run_audit(running, expected_code=0)
    assert "0 unreachable, 1 stopped" in running.run_command("status").stdout
    assert (running.get_metric("stopped_members"), running.get_metric("dead_members")) == (1, 0)
    stopped.start()
    wait_until(lambda: running.get_metric("stopped_members") == 0)


def test_a_server_that_reaches_no_seed_says_so(fleet):
    seed = fleet.add_server("seed", make_tenant("shop", "8MiB"), node={"seeds": []})
    seed_name = f"localhost:{split_address(seed.peer_address)[1]}"
    server = fleet.add_server("a", make_tenant("shop", "8MiB"), node={"seeds": [seed_name]})
    server.start_without_seeds()
    assert "no seed: a" in server.run_command("endpoints", "--format", "twemproxy", expected_code=2).stderr
    assert f"no seed: a can reach none of the seeds {seed_name}" in run_audit(server, expected_code=2)
    assert "no seed: a" in server.run_command("status").stdout
    assert server.get_metric("seeds_unreachable") == 1
    wait_until(lambda: "reaches none of its seeds" in server.read_log())
    seed.start()
    wait_until(lambda: server.get_metric("seeds_unreachable") == 0)
    assert "exact: 2 servers" in server.run_command("audit").stdout


def test_a_server_that_is_its_only_seed_is_exact(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    server.config["node"]["seeds"] = [f"localhost:{split_address(server.peer_address)[1]}"]
    server.start()
    assert "exact" in server.run_command("audit").stdout


def test_two_servers_with_one_name_are_reported(fleet):
    first, second, other = start_servers(fleet, "aab")
    output = run_audit(other, expected_code=1)
    assert 'several servers are named "a"' in output and first.peer_address in output and second.peer_address in output
    assert "duplicate name" in first.run_command("status").stdout
    assert "several servers" in other.run_command("drain", "--node", "a", expected_code=2).stderr
    wait_until(lambda: other.get_metric("duplicate_names") == 1 and "are both named 'a'" in first.read_log())
    second.config["node"]["name"] = "c"
    second.restart()
    fleet.wait_until_exact()


@pytest.mark.own_network
def test_blocked_udp_is_a_split_and_no_violation(fleet):
    tenant = RemoteTenant(fleet)
    with drop_packets("meta l4proto udp"):
        wait_for_member_count(fleet.servers, 1)
        for server in fleet.servers:
            output = run_audit(server, expected_code=2)
            assert "split: 2 servers are running" in output and "violation" not in output
            assert "split" in server.run_command("status").stdout
        assert tenant.lender.get_status()["lent_pages"] >= 24
    fleet.wait_until_exact()


@pytest.mark.own_network
def test_drain_does_not_count_on_the_other_half_of_a_split_fleet(fleet, remote_tenant):
    remote_tenant.store_remote_items()
    spare = fleet.add_server("spare", make_tenant("archive", "128MiB", floor="8MiB"))
    fleet.start()
    port = split_address(spare.peer_address)[1]
    with drop_packets(f"udp sport {port}", f"udp dport {port}"):
        wait_for_member_count([remote_tenant.server, remote_tenant.lender], 2)
        result = remote_tenant.lender.run_command("drain", "--no-wait", expected_code=1)
        assert "the drain would lose items" in result.stderr
    fleet.wait_until_exact()
    remote_tenant.lender.run_command("drain", "--no-wait")


@pytest.mark.own_network
def test_both_halves_of_a_split_fleet_are_incomplete(fleet):
    servers = start_servers(fleet, "abcd")
    ports = ["{%s}" % ", ".join(str(split_address(server.peer_address)[1]) for server in half)
             for half in (servers[:2], servers[2:])]
    with drop_packets(f"udp sport {ports[0]} udp dport {ports[1]}", f"udp sport {ports[1]} udp dport {ports[0]}"):
        wait_for_member_count(servers, 2)
        for server in servers:
            assert "a reaches 2, b reaches 2, c reaches 2" in run_audit(server, expected_code=2)
    fleet.wait_until_exact()


@pytest.mark.own_network
def test_a_restarted_server_that_cannot_rejoin_is_incomplete(fleet):
    _, restarted = start_servers(fleet, "ab")
    with drop_packets("meta l4proto udp"):
        restarted.restart()
        assert "no seed: b" in run_audit(restarted, expected_code=2)
    fleet.wait_until_exact()
