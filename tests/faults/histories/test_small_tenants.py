"""Each change of a small tenant's segment size, index or tiers once, under racing clients."""

import time

import pytest

from faults.small_tenants import CHANGES, SmallTenantFleet, abandon_large_requests

STALLED_SET_SECONDS = 0.5  # A value that does not grow for this long can be evicted before any item.


@pytest.mark.parametrize("change", CHANGES)
def test_promises_hold(tmp_path, change):
    with SmallTenantFleet(tmp_path, page_bytes=128 * 1024) as fleet:
        fleet.start()
        with fleet.run_clients(keys=fleet.key_count, clients=3, preload=True) as history:
            history.wait_for_count("server_memtide_remote_hits", 1000)
            with change(fleet) as refusal_seconds:
                time.sleep(1)
            if change is abandon_large_requests and fleet.home.get_metric("lost_pages_total") == 0:
                assert all(seconds >= STALLED_SET_SECONDS for seconds in refusal_seconds), refusal_seconds
            fleet.measure_recovery()
            history.wait_for_count("hits", 10_000)
