"""Unread items beside traffic for which the eviction policy departs from LRU."""

import time

import pytest

from support.fleet import make_tenant
from support.processes import is_sanitizer_build
from support.values import make_incompressible_value


@pytest.mark.skipif(is_sanitizer_build(), reason="needs many turnovers")
@pytest.mark.xfail(reason="N111: unread writes can get less than LRU's lifetime", raises=AssertionError, strict=False)
def test_carts_beside_a_loop_live_as_long_as_under_lru(fleet):
    loop_count, checkout_steps = 10_905, 72  # The tenant holds about 7,900 items, or 77 steps.
    server = fleet.add_server("home", make_tenant("shop", "32MiB", compression="off"))
    fleet.start()
    client = server.connect("shop")
    value = make_incompressible_value("value", 4000)
    lost_count = 0
    start_time = time.monotonic()
    for step in range(2500):
        time.sleep(max(0, start_time + step / 80 - time.monotonic()))
        keys = [f"item:{index % loop_count}" for index in range(step * 100, step * 100 + 100)]
        client.set_many(dict.fromkeys(set(keys) - set(client.get_many(keys)), value))
        client.set_many({f"cart:{step}:{index}": value for index in range(2)})
        if step >= checkout_steps:
            lost_count += client.get(f"cart:{step - checkout_steps}:0") is None
            client.delete_many([f"cart:{step - checkout_steps}:{index}" for index in range(2)])
    assert lost_count == 0
