"""A paused lender delays gets only until the read deadline, and costs no item."""

import itertools
import signal

from support.processes import wait_until
from support.remote_tenant import RemoteTenant

MISS_COUNT = 20


def test_gets_miss_at_the_deadline_and_hit_again_afterwards(fleet):
    tenant = RemoteTenant(fleet)
    items = tenant.store_remote_items()
    client = tenant.server.connect(tenant.name)
    # The deadline applies once the borrower has measured enough round trips.
    wait_until(lambda: all(client.get(key) == value for key, value in items.items())
               and tenant.get_remote_hit_count() > 1500, "remote hits")

    tenant.lender.pause()
    missed_keys = list(itertools.islice((key for key in items if client.get(key) is None), MISS_COUNT))
    overdue_count = tenant.server.get_metric("overdue_reads_total")
    is_suspect = tenant.server.get_metric("lender_suspicions_total") > 0
    tenant.lender.send_signal(signal.SIGCONT)

    assert len(missed_keys) == MISS_COUNT
    # A background transfer times out after 2 s, which is only 0.3 s after the deadline. Gets then start no read.
    assert overdue_count >= (1 if is_suspect else MISS_COUNT)
    assert "read timeout" not in tenant.server.read_log(), "the gets have waited for read_timeout"
    wait_until(lambda: client.get_many(items) == items, "all items")
