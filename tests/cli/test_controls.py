"""`memtide recall`, `drain`, `reserve` and `reload`."""

import json
import re
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.fleet import is_listening, make_tenant, split_address
from support.processes import run_memtide, wait_until


def test_recall_takes_back_every_lent_page(fleet, remote_tenant):
    result = json.loads(remote_tenant.server.run_command("recall", "--node", "shop-lender", "--json").stdout)
    assert result["node"] == "shop-lender" and result["recalled_pages"] >= 24
    assert remote_tenant.lender.get_metric("recalled_pages_total") >= 24
    fleet.wait_until_exact()


def test_recall_says_that_a_paused_borrower_is_missing_from_its_loss_count(remote_tenant):
    remote_tenant.server.pause()
    output = remote_tenant.lender.run_command("recall", "--json").stdout
    remote_tenant.server.send_signal(signal.SIGCONT)
    assert json.loads(output)["is_loss_count_incomplete"]


def test_reload_that_takes_back_lent_pages_reports_the_lost_items(remote_tenant):
    lender = remote_tenant.lender
    remote_tenant.store_remote_items()
    tenant = lender.config["tenant"][0]
    tenant["floor"] = tenant["size"]
    lender.write_config()
    assert re.search(r"is in force, .* its borrowers lost [1-9]\d* items", lender.run_command("reload").stdout)
    assert lender.get_status()["lent_pages"] == 0


def test_drain_moves_the_borrower_to_another_lender(fleet, remote_tenant):
    spare = fleet.add_server("spare", make_tenant("archive", "256MiB"))
    fleet.start()
    result = json.loads(remote_tenant.lender.run_command("drain", "--notice", "1h", "--json").stdout)
    assert result == {"node": "shop-lender", "draining": True, "lent_pages": 0, "lost_items": 0}
    wait_until(lambda: spare.get_status()["lent_pages"] >= 24, "the reservation to move")
    assert remote_tenant.lender.get_metric("recalled_pages_total") == 0


def test_drain_shows_progress_and_can_be_undone(fleet, remote_tenant):
    lender = remote_tenant.lender
    remote_tenant.store_remote_items()
    assert "pass --force" in lender.run_command("drain", expected_code=1).stderr
    assert not lender.get_status()["draining"]
    lines = lender.run_command("drain", "--notice", "5s", "--force").stdout.splitlines()
    assert "MiB still lent" in lines[0]
    assert re.match(r"shop-lender: drained, and its borrowers lost [1-9]\d* items", lines[-1])
    assert (lender.get_status()["draining"], lender.get_status()["lent_pages"]) == (True, 0)
    assert "draining" in remote_tenant.server.run_command("status").stdout
    lender.run_command("drain", "--undo")
    wait_until(lambda: lender.get_status()["lent_pages"] > 0, "a new lease")
    fleet.wait_until_exact()


def test_undone_drain_reports_the_lost_items(remote_tenant):
    home, lender = remote_tenant.server, remote_tenant.lender
    remote_tenant.store_remote_items()
    with ThreadPoolExecutor() as executor:
        command = executor.submit(lender.run_command, "drain", "--notice", "1h", "--force", "--json", expected_code=1)
        try:
            wait_until(lambda: lender.get_status()["draining"], "the drain")
            # The borrower vacates most of its pages without a replacement, and the drain does not end.
            home.config["tenant"][0]["max_remote"] = "3MiB"
            home.reload()
            wait_until(lambda: lender.get_status()["lent_pages"] <= 3, "the release")
        finally:
            lender.run_command("drain", "--undo")
        result = command.result()
    lost_item_count = int(re.search(r"the drain was undone, and its borrowers lost (\d+) items", result.stderr)[1])
    assert 0 < lost_item_count <= home.get_tenant_status(remote_tenant.name)["evicted_items"]
    assert json.loads(result.stdout).items() >= {"draining": False, "lost_items": lost_item_count}.items()


def test_reserve_finds_the_tenant_and_respects_floors(fleet):
    home = fleet.add_server("home", make_tenant("sale", "8MiB"))
    donor = fleet.add_server("donor", make_tenant("archive", "32MiB", floor="24MiB"))
    fleet.start()
    result = donor.run_command("reserve", "sale", "30 mb", "--for", "1h 30m", expected_code=1)
    assert "allow at most 16 MiB" in result.stderr
    assert home.get_tenant_status("sale")["reserved_pages"] == 0
    assert "home: " in donor.run_command("reserve", "sale", "16 mb", "--for", "1h 30m").stdout
    home.post_reservation("sale", "30MiB", "90m")
    wait_until(lambda: home.get_tenant_status("sale")["remote_pages"] == 8, "the donor's idle pages")
    assert donor.get_tenant_status("archive")["local_pages"] == 24
    assert 5000 < home.get_tenant_status("sale")["reserved_seconds"] <= 5400
    donor.run_command("reserve", "sale", "0")
    assert home.get_tenant_status("sale")["reserved_pages"] == 0
    assert 'no server has a tenant "sail"' in donor.run_command("reserve", "sail", "0", expected_code=2).stderr
    assert 'no server "other"' in donor.run_command("drain", "--node", "other", expected_code=2).stderr


def start_shards(fleet):
    shards = [fleet.add_server(f"shard-{size}", make_tenant("sale", f"{size}MiB")) for size in (8, 16, 24)]
    donor = fleet.add_server("donor", make_tenant("archive", "128MiB", floor="8MiB"))
    fleet.start()
    return shards, donor


def test_reserve_splits_the_total_among_shards_and_waits(fleet):
    shards, donor = start_shards(fleet)
    result = json.loads(donor.run_command("reserve", "sale", "96MiB", "--for", "1h", "--wait", "--json").stdout)
    assert (result["reserved_bytes"], result["held_bytes"], result["shortfall_bytes"]) == (96 << 20, 96 << 20, 0)
    assert [shard.get_tenant_status("sale")["reserved_pages"] for shard in shards] == [16, 32, 48]
    [row] = [line for line in donor.run_command("status").stdout.splitlines() if line.startswith("sale ")]
    assert " ".join(row.split()).startswith("sale 3 shards 48 MiB 24 MiB") and "96 MiB for " in row
    assert donor.run_command("status", "--shards").stdout.count("\nsale ") == 3

    shards[0].kill()
    assert "has a shard" in donor.run_command("reserve", "sale", "64MiB", "--for", "1h", expected_code=2).stderr
    assert shards[1].get_tenant_status("sale")["reserved_pages"] == 32
    donor.run_command("reserve", "sale", "0", expected_code=2)
    assert [shard.get_tenant_status("sale")["reserved_pages"] for shard in shards[1:]] == [0, 0]


def test_reserve_fails_on_a_shortfall_and_keeps_the_earlier_reservation(fleet):
    shards, donor = start_shards(fleet)
    donor.run_command("reserve", "sale", "96MiB", "--for", "1h 30m")
    result = donor.run_command("reserve", "sale", "1TiB", "--for", "1h", expected_code=1)
    assert "shortfall" in result.stderr and "allow at most 168 MiB" in result.stderr
    assert [shard.get_tenant_status("sale")["reserved_pages"] for shard in shards] == [16, 32, 48]
    assert 5000 < shards[0].get_tenant_status("sale")["reserved_seconds"] <= 5400


def test_reserve_without_idle_memory_fails_and_is_withdrawn(fleet):
    """The tenant's own empty pages would cover the difference if they also counted as idle."""
    home = fleet.add_server("home", make_tenant("sale", "32MiB"))
    other = fleet.add_server("other", make_tenant("carts", "32MiB"))
    fleet.start()
    other.run_command("reserve", "carts", "32MiB", "--for", "1h", "--wait")
    home.run_command("reserve", "sale", "8MiB", "--for", "1h")
    assert "withdrawn" in home.run_command("reserve", "sale", "40MiB", "--for", "1h", expected_code=1).stderr
    assert home.get_tenant_status("sale")["reserved_pages"] == 8


def test_commands_exit_with_2_if_the_selected_server_is_unreachable(fleet):
    entry, dead = (fleet.add_server(name, make_tenant(name, "8MiB")) for name in ("entry", "dead"))
    fleet.start()
    dead.kill()
    for command in ("drain", "recall", "reload"):
        run_memtide(command, "--admin", entry.admin_address, "--node", "dead", expected_code=2)


def test_sigterm_moves_the_borrowers_items_and_leaves_no_drain_behind(fleet, remote_tenant):
    borrower, lender = remote_tenant.server, remote_tenant.lender
    remote_tenant.store_remote_items()
    lender.config["node"]["shutdown_timeout"] = "10m"
    lender.write_config()
    lender.run_command("reload")
    spare = fleet.add_server("spare", make_tenant("archive", "256MiB"))
    fleet.start()
    # The lender waits only while it knows of idle pages.
    message_count = spare.get_metric("gossip_messages_sent_total")
    wait_until(lambda: spare.get_metric("gossip_messages_sent_total") >= message_count + 12, "the spare's offer")
    lender.stop()
    wait_until(lambda: {lease["node"] for lease in borrower.get_status()["borrowed"]} == {"spare"})
    assert borrower.get_metric("lost_pages_total") == 0
    lender.start()
    assert not lender.get_status()["draining"]


def test_server_is_healthy_but_not_ready_while_it_drains_for_a_shutdown(fleet):
    node, trading = {"shutdown_timeout": "10m"}, {"lease_term": "20s"}
    borrower = fleet.add_server("borrower", make_tenant("shop", "8MiB"), trading=trading)
    lender = fleet.add_server("lender", make_tenant("catalog", "64MiB"), node=node, trading=trading)
    fleet.start()
    borrower.run_command("reserve", "shop", "16MiB", "--for", "1h", "--wait")
    spare = fleet.add_server("spare", make_tenant("archive", "256MiB"))
    fleet.start()
    # The lender waits for the paused borrower's whole lease, since it knows of idle pages.
    message_count = spare.get_metric("gossip_messages_sent_total")
    wait_until(lambda: spare.get_metric("gossip_messages_sent_total") >= message_count + 12, "the spare's offer")
    assert lender.send_request("/readyz")[0] == 200
    borrower.pause()
    lender.request_stop()
    wait_until(lambda: lender.send_request("/readyz")[0] == 503)
    assert lender.is_healthy()
    borrower.send_signal(signal.SIGCONT)
    lender.assert_clean_exit()


def test_undo_waits_for_a_server_that_is_starting(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    server.run_command("drain")
    server.stop()
    server.command_prefix = ["sh", "-c", 'sleep 1 && exec "$@"', "sh"]
    server.start(wait=False)
    server.run_command("drain", "--undo")
    assert not server.get_status()["draining"]


def test_reservations_and_drains_survive_a_restart(fleet):
    server = fleet.add_server("a", make_tenant("sale", "8MiB"), make_tenant("archive", "64MiB"))
    fleet.start()
    server.run_command("reserve", "sale", "24MiB", "--for", "1h", "--wait")
    server.run_command("drain")
    server.restart()
    assert server.get_status()["draining"]
    assert 3000 < server.get_tenant_status("sale")["reserved_seconds"] <= 3600
    wait_until(lambda: server.get_tenant_status("sale")["local_pages"] >= 24)
    server.run_command("reserve", "sale", "0")
    server.run_command("drain", "--undo")
    server.restart()
    assert not server.get_status()["draining"] and server.get_tenant_status("sale")["reserved_pages"] == 0


@pytest.mark.parametrize("contents, cause", [('{"version": 2}', "has version 2"), ('{"vers', "malformed"),
                                             ('{"version": 1, "node": "b"}', "belongs to server")])
def test_an_unusable_state_file_is_kept_and_does_not_prevent_the_start(fleet, contents, cause):
    server = fleet.add_server("a", make_tenant("sale", "8MiB"))
    server.config_path.with_suffix(".state.json").write_text(contents)
    fleet.start()
    assert cause in server.read_log()
    assert server.config_path.with_suffix(".state.json.rejected").read_text() == contents


def test_a_drain_that_cannot_be_saved_applies_with_a_warning(fleet):
    (fleet.directory / "file").touch()
    server = fleet.add_server("a", make_tenant("sale", "8MiB"), node={"state_directory": "file/state"})
    fleet.start()
    assert "only until a restart" in server.run_command("drain").stderr
    assert server.get_status()["draining"]


def test_reload_says_what_it_changes_and_a_dry_run_changes_nothing(fleet):
    server = fleet.add_server("a", make_tenant("carts", "8MiB"), make_tenant("search", "8MiB"))
    fleet.start()
    assert server.connect("carts").set("key", b"value")
    new_address = fleet.reserve_address()
    server.config["tenant"][0]["name"] = "crats"
    server.config["tenant"][1].update(size="16MiB", listen=new_address)
    server.write_config()
    output = server.run_command("reload", "--dry-run", "--force").stdout
    assert 'would empty tenant "carts", which has 1 items' in output and 'tenant "crats": added' in output
    assert 'tenant "search": size changes from "8MiB" to "16MiB"' in output
    assert server.connect("crats").get("key") == b"value" and not is_listening(split_address(new_address))

    result = json.loads(server.run_command("reload", "--force", "--json").stdout)
    assert result["applied"] and result["removed_tenants"] == [{"name": "carts", "item_count": 1}]
    assert server.connect("crats").get("key") is None and server.connect("search").set("key", b"value")


@pytest.mark.parametrize("change, cause", [({"size": "4MiB"}, "can shrink to no less"), ({"sise": 1}, "sise"),
                                           ({"listen": "192.0.2.1:11211", "allow": ["::1"]}, "cannot listen")])
def test_reload_fails_if_the_server_rejects_the_file(fleet, change, cause):
    server = fleet.add_server("a", make_tenant("carts", "128MiB"))
    fleet.start()
    server.config["tenant"][0].update(change)
    server.write_config()
    for options, has_failed in ((["--dry-run"], False), ([], True)):
        assert cause in run_memtide("reload", "--admin", server.admin_address, *options, expected_code=1).stderr
        assert server.get_status()["last_reload_failed"] == has_failed


def test_commands_need_the_cluster_key(fleet):
    for name in ("new", "old", "other"):
        (fleet.directory / name).write_text(name * 16)
    server = fleet.add_server("a", make_tenant("shop", "8MiB"),
                              node={"cluster_key_file": "new", "secondary_cluster_key_file": "old"})
    fleet.start()
    drain = ["drain", "--admin", server.admin_address]
    assert "requires the cluster key" in run_memtide(*drain, expected_code=1).stderr
    refusal = run_memtide(*drain, "--key-file", fleet.directory / "other", expected_code=1).stderr
    assert "different cluster key" in refusal
    assert not server.get_status()["draining"]
    run_memtide(*drain, "--key-file", fleet.directory / "old")
    assert server.get_status()["draining"]
