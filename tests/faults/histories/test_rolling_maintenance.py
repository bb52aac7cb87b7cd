"""A key rotation, then a drain and a restart of every server, under load."""

import pytest

from faults.fault_fleet import FaultFleet, count_leased_pages, get_first_endpoint
from faults.history_run import HistoryRun
from faults.hit_retention import measure_retention, wait_until_no_misses
from faults.racing_fleet import KEY_COUNT, RacingFleet
from support.processes import wait_until

MIN_KEPT_SHARE = 0.9
# Every miss counts against the maintenance, so a server that waits for a CPU must not cause one.
READ_TIMEOUT = "10s"
# Uniform gets need about ln(1000) passes over the keys until under 0.1% miss. Each pass has its own timeout.
WARMUP_PASS_COUNT = 6
# The other borrowers' 40 pages, and 16 for the directories of KEY_COUNT remote items. measure_retention requires that
# all keys fit, and with 40 pages the limit of local metadata leaves no space for garbage and reserves.
READER_SIZE_PAGES = 56


def configure_keys(server, key_paths):
    node = server.config["node"]
    node.pop("secondary_cluster_key_file", None)
    node.update(zip(["cluster_key_file", "secondary_cluster_key_file"], map(str, key_paths)))


def count_reloads(server):
    return server.read_log().count("config_reloaded")


def rotate_key(fleet, old_path, new_path):
    for key_paths in ([old_path, new_path], [new_path, old_path], [new_path]):
        for server in fleet.servers:
            reload_count = count_reloads(server)
            configure_keys(server, key_paths)
            server.reload()
            wait_until(lambda: count_reloads(server) > reload_count, f"the reload of {server.name}")


def drain_and_restart(fleet, server):
    server.run_command("drain", "--force")
    server.stop()
    fleet.start_server(server)
    server.run_command("drain", "--undo")
    fleet.measure_recovery()


def check_retention(event, retention, page_count):
    kept_share = retention.get_kept_share(page_count)
    print(f"{event}: {kept_share:.2%} of the hits of {page_count} pages kept, {retention}")
    assert kept_share >= MIN_KEPT_SHARE


@pytest.mark.starts_first
def test_rolling_maintenance_keeps_values_and_hits(tmp_path):
    key_paths = [tmp_path / "old.key", tmp_path / "new.key"]
    for path in key_paths:
        path.touch(mode=0o600)
        path.write_text(path.stem * 16)
    with RacingFleet(tmp_path, lease_term_seconds=5, read_timeout=READ_TIMEOUT) as fleet:
        for server in fleet.servers:
            configure_keys(server, key_paths[:1])
        fleet.proxy.replace_keys([path.read_text() for path in key_paths])
        reader = fleet.borrowers[-1]
        reader.config["tenant"][0]["size"] = fleet.format_pages(READER_SIZE_PAGES)
        fleet.start()
        with (HistoryRun(*fleet.endpoints[:-1], keys=KEY_COUNT // 2, clients=2, preload=True, lender_outages=True),
              HistoryRun(fleet.endpoints[-1], cache_aside=True, keys=KEY_COUNT, clients=2) as reads):
            reads.wait_for_hits(WARMUP_PASS_COUNT * KEY_COUNT, hits_per_timeout=KEY_COUNT)
            with measure_retention(reads, KEY_COUNT, [reader]) as retention:
                rotate_key(fleet, *key_paths)
            check_retention("key rotation", retention, reader.get_tenant_status("carts")["remote_pages"])
            for lender in sorted(fleet.lenders, key=lambda server: -count_leased_pages(server, reader)):
                with measure_retention(reads, KEY_COUNT, [reader]) as retention:
                    page_count = count_leased_pages(lender, reader)
                    drain_and_restart(fleet, lender)
                if page_count > 0:
                    check_retention(f"drain of {lender.name}", retention, page_count)
            for borrower in fleet.borrowers:
                drain_and_restart(fleet, borrower)
            reads.wait_for_count("server_memtide_remote_hits", KEY_COUNT)


def test_drain_of_the_only_lender_is_replaced_before_any_eviction(tmp_path):
    """The tenant has no misses and does not grow, so it would not open a remote tier if it had none."""
    key_count = 10_000
    with FaultFleet(tmp_path, page_bytes=32 * 1024, read_timeout=READ_TIMEOUT) as fleet:
        borrower = fleet.add_proxied_server(fleet.make_tenant("carts", 40, 40))
        lender, spare = (fleet.add_proxied_server(fleet.make_tenant("idle", 900, 100)) for _ in range(2))
        fleet.start()
        spare.run_command("drain")
        with HistoryRun(get_first_endpoint(borrower), cache_aside=True, keys=key_count, clients=2) as reads:
            wait_until_no_misses(reads, key_count)
            spare.run_command("drain", "--undo")
            message_count = spare.get_metric("gossip_messages_sent_total")
            wait_until(lambda: spare.get_metric("gossip_messages_sent_total") >= message_count + 12, "a new offer")
            with measure_retention(reads, key_count, [borrower]) as retention:
                page_count = count_leased_pages(lender, borrower)
                lender.run_command("drain")
            assert "no replacement found" not in str(borrower.get_json("/v1/trades"))
            check_retention("drain of the only lender", retention, page_count)
