"""Each change of a small tenant's segment size, index or tiers once, under racing clients."""

import time

import pytest

from faults.small_tenants import CHANGES, SmallTenantFleet


@pytest.mark.parametrize("change", CHANGES)
def test_promises_hold(tmp_path, change):
    with SmallTenantFleet(tmp_path, page_bytes=128 * 1024) as fleet:
        fleet.start()
        with fleet.run_clients(keys=fleet.key_count, clients=3, preload=True) as history:
            history.wait_for_count("server_memtide_remote_hits", 1000)
            with change(fleet):
                time.sleep(1)
            fleet.measure_recovery()
            history.wait_for_count("hits", 10_000)
