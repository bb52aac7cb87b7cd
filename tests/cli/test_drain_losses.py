"""The count of lost items that `memtide drain` prints."""

import json
from concurrent.futures import ThreadPoolExecutor

from support.fleet import make_tenant
from support.processes import wait_until


def test_drain_counts_the_items_lost_at_a_crashed_replacement(fleet, remote_tenant):
    home, lender = remote_tenant.server, remote_tenant.lender
    remote_tenant.store_remote_items()
    remote_tenant.demote_items()
    # It can replace only a part of the lease, so the drain does not end.
    spare = fleet.add_server("spare", make_tenant("archive", "28MiB", floor="8MiB"))
    fleet.start()
    client = home.connect(remote_tenant.name)

    def count_removed_items() -> int:
        statistics = client.stats()
        return statistics[b"evictions"] + statistics[b"memtide_removed_lender_lost"]

    initial_count = count_removed_items()
    with ThreadPoolExecutor() as executor:
        command = executor.submit(lender.run_command, "drain", "--notice", "1h", "--force", "--json", expected_code=1)
        try:
            wait_until(lambda: spare.get_metric("page_server_written_bytes_total") >= 4 << 20, "the move")
            spare.kill()
            wait_until(lambda: client.stats()[b"memtide_removed_lender_lost"] > 0, "the loss")
        finally:
            lender.run_command("drain", "--undo")
        result = command.result()
    assert json.loads(result.stdout)["lost_items"] >= count_removed_items() - initial_count


def test_recall_counts_exactly_the_items_that_are_gone(remote_tenant):
    remote_tenant.store_remote_items()
    remote_tenant.demote_items()
    client = remote_tenant.server.connect(remote_tenant.name)
    result = json.loads(remote_tenant.lender.run_command("recall", "--json").stdout)
    assert result["lost_items"] > 0 and "is_loss_count_incomplete" not in result
    assert result["lost_items_by_cause"] == {"recalled": result["lost_items"], "evicted": 0, "lender_lost": 0}
    wait_until(lambda: client.stats()[b"memtide_removed_recalled"] == result["lost_items"], "the removal")


def test_drain_without_a_notice_moves_every_item(fleet, remote_tenant):
    remote_tenant.store_remote_items()
    remote_tenant.demote_items()
    fleet.add_server("spare", make_tenant("archive", "256MiB"))
    fleet.start()
    client = remote_tenant.server.connect(remote_tenant.name)
    item_count = client.stats()[b"curr_items"]
    assert json.loads(remote_tenant.lender.run_command("drain", "--json").stdout)["lost_items"] == 0
    assert client.stats()[b"curr_items"] == item_count
