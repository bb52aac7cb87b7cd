"""A paused lender delays gets only until the read deadline, and costs no item."""

import signal

from support.processes import wait_until
from support.remote_tenant import RemoteTenant


def test_gets_miss_at_the_deadline_and_hit_again_afterwards(fleet):
    tenant = RemoteTenant(fleet)
    items = tenant.store_remote_items()
    client = tenant.server.connect(tenant.name)
    # The deadline applies once the borrower has measured enough round trips.
    wait_until(lambda: all(client.get(key) == value for key, value in items.items())
               and tenant.get_remote_hit_count() > 1500, "remote hits")

    tenant.lender.send_signal(signal.SIGSTOP)
    missed_keys = [key for key in items if client.get(key) is None]
    assert missed_keys
    assert tenant.server.get_metric("overdue_reads_total") >= len(missed_keys)
    assert tenant.server.get_metric("lender_suspicions_total") == 0, "the gets have waited for read_timeout"

    tenant.lender.send_signal(signal.SIGCONT)
    wait_until(lambda: client.get_many(items) == items, "all items")
