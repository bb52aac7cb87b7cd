"""An owner grows much faster than `max_bandwidth` or its link, while another tenant holds its pages."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.fleet import make_tenant
from support.processes import is_sanitizer_build
from support.values import make_incompressible_value

VALUE_BYTES = 4000
# A tracker thread that is descheduled for 50 ms costs some items. An owner that recalls nothing keeps under 70%.
MIN_RETAINED_SHARE = 0.85


def store_batches(client, prefix, count, delay_seconds):
    batches = [{(key := f"{prefix}:{index}"): make_incompressible_value(key, VALUE_BYTES)
                for index in range(start, start + 100)} for start in range(0, count, 100)]
    for batch in batches:
        assert client.set_many(batch) == []
        time.sleep(delay_seconds)


@pytest.mark.skipif(is_sanitizer_build(), reason="the fill is too slow")
def test_throttled_owner_keeps_the_items_that_fit_its_size(fleet):
    home = fleet.add_server("home", make_tenant("carts", "128MiB", floor="32MiB"), make_tenant("sale", "32MiB"),
                            trading={"max_bandwidth": "1MB"})
    fleet.start()
    carts = home.connect("carts")
    store_batches(carts, "cart", 6000, 0.005)
    store_batches(home.connect("sale"), "product", 31_000, 0.01)
    fleet.add_server("idle", make_tenant("archive", "512MiB")).start()
    fleet.wait_until_joined()
    time.sleep(1)  # For its offer.
    store_batches(carts, "burst", 21_000, 0)
    assert carts.stats()[b"curr_items"] >= MIN_RETAINED_SHARE * 27_000


@pytest.mark.skipif(is_sanitizer_build(), reason="the fill is too slow")
def test_owner_on_a_slow_link_keeps_the_items_that_fit_its_size(fleet):
    home = fleet.add_server("home", make_tenant("carts", "128MiB"), trading={"injected_latency": "1s"})
    borrower = fleet.add_server("borrower", make_tenant("sale", "32MiB"))
    fleet.start()
    carts = home.connect("carts")
    store_batches(carts, "cart", 13_000, 0.005)
    store_batches(borrower.connect("sale"), "product", 24_000, 0.01)
    fleet.add_server("idle", make_tenant("archive", "512MiB")).start()
    fleet.wait_until_joined()
    time.sleep(1)  # For its offer.
    borrower.pause()
    with ThreadPoolExecutor(30) as executor:
        list(executor.map(lambda index: store_batches(home.connect("carts"), f"burst{index}", 500, 0.4), range(30)))
    item_count = carts.stats()[b"curr_items"]
    borrower.send_signal(signal.SIGCONT)
    assert item_count >= MIN_RETAINED_SHARE * 28_000
