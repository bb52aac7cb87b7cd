"""The count of lost items that `memtide drain` prints."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.fleet import make_tenant
from support.processes import wait_until


@pytest.mark.xfail(reason="N184: a drain does not count the items lost at a crashed replacement", raises=AssertionError)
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
