"""A history with lender outages may contain refused large sets, but only other writers can cause those."""

from contextlib import closing

import pytest

from faults.lenders.test_slow_evacuation import reload_trading
from support.remote_tenant import RemoteTenant
from support.text_connection import TextConnection, format_store
from support.values import make_incompressible_value


@pytest.mark.parametrize("value_bytes", [40_000, 900_000])
def test_sequential_large_sets_are_stored_while_the_lender_is_paused(fleet, value_bytes):
    tenant = RemoteTenant(fleet, trading={"lease_term": "20s"})
    tenant.demote_items()
    reload_trading(tenant.server, read_timeout="50ms")
    value = make_incompressible_value("value", value_bytes)
    tenant.lender.pause()
    with closing(TextConnection(tenant.endpoint)) as client:
        for index in range(20_000_000 // value_bytes):  # Over twice the local memory.
            assert client.send_request(format_store(b"large:%d" % index, value)) == b"STORED"
