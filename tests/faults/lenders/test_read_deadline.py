"""A paused lender delays gets only until the read deadline, and costs no item."""

import itertools
import signal

from support.fleet import Fleet
from support.processes import wait_until
from support.remote_tenant import RemoteTenant
from support.text_connection import TextConnection

MISS_COUNT = 20


def run_trial(fleet):
    """Returns false if a background transfer has timed out, since gets at a suspect lender start no read."""
    tenant = RemoteTenant(fleet, trading={"lease_term": "20s"})
    items = {key.encode(): value for key, value in tenant.store_remote_items().items()}
    client = TextConnection(tenant.endpoint)

    def has_all_items():
        return all(client.peek_value(key) == value for key, value in items.items())

    # The deadline applies once the borrower has measured enough round trips.
    wait_until(lambda: has_all_items() and tenant.lender.get_metric("page_server_reads_total") > 1500, "remote reads")

    tenant.lender.pause()
    missed_keys = list(itertools.islice((key for key in items if client.peek_value(key) is None), MISS_COUNT))
    overdue_count = tenant.server.get_metric("overdue_reads_total")
    is_suspect = tenant.server.get_metric("lender_suspicions_total") > 0
    tenant.lender.send_signal(signal.SIGCONT)

    assert len(missed_keys) == MISS_COUNT
    assert "read timeout" not in tenant.server.read_log(), "the gets have waited for read_timeout"
    assert is_suspect or overdue_count >= MISS_COUNT
    wait_until(has_all_items, "all items")
    return not is_suspect


def test_gets_miss_at_the_deadline_and_hit_again_afterwards(tmp_path_factory):
    def run_trial_on_new_fleet():
        """A pause lengthens the deadline of the next ones."""
        with Fleet(tmp_path_factory.mktemp("trial")) as fleet:
            return run_trial(fleet)

    wait_until(run_trial_on_new_fleet, "a trial without a suspicion")
