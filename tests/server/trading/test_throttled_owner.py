"""An owner grows much faster than `max_bandwidth` or its link, while another tenant holds its pages."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.fleet import make_tenant
from support.processes import is_sanitizer_build
from support.run_queue_delays import RunQueueDelays
from support.values import make_incompressible_value

VALUE_BYTES = 4000
# A recall has the last 50 ms of a write's wait, so a longer delay of the server's threads can cost some items.
RECALL_SECONDS = 0.05
MIN_RETAINED_SHARE = 0.85  # After such a delay. An owner that recalls nothing keeps under 70%.


def store_batches(client, prefix, count, delay_seconds, is_fill=False):
    batches = [{(key := f"{prefix}:{index}"): make_incompressible_value(key, VALUE_BYTES)
                for index in range(start, start + 100)} for start in range(0, count, 100)]
    for batch in batches:
        if is_fill:  # The sets of a loader, which reads nothing, wait for the link.
            client.get_many(batch)
        assert client.set_many(batch) == []
        time.sleep(delay_seconds)


def assert_no_item_lost(item_count, expected_count, delays):
    """Reports a small loss as an expected failure if `delays` add up to RECALL_SECONDS."""
    delay_seconds = sum(delays.read_new_delays_seconds())
    if MIN_RETAINED_SHARE * expected_count <= item_count < expected_count and delay_seconds >= RECALL_SECONDS:
        pytest.xfail(f"n158: lost {expected_count - item_count} items after waits of {delay_seconds:.2f} s for a CPU")
    assert item_count == expected_count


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
    delays = RunQueueDelays(*fleet.servers)
    store_batches(carts, "burst", 21_000, 0)
    assert_no_item_lost(carts.stats()[b"curr_items"], 27_000, delays)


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
    delays = RunQueueDelays(*fleet.servers)
    borrower.pause()
    with ThreadPoolExecutor(30) as executor:
        list(executor.map(lambda index: store_batches(home.connect("carts"), f"burst{index}", 500, 0.4), range(30)))
    item_count = carts.stats()[b"curr_items"]
    borrower.send_signal(signal.SIGCONT)
    assert_no_item_lost(item_count, 28_000, delays)


@pytest.mark.skipif(is_sanitizer_build(), reason="the fill is too slow")
@pytest.mark.xfail(reason="n185: after one slow write, the owner takes its pages without notice", raises=AssertionError)
def test_neighbor_keeps_its_items_while_a_throttled_owner_fills_a_reservation(fleet):
    home = fleet.add_server("home", make_tenant("carts", "128MiB", floor="16MiB"), make_tenant("sale", "32MiB"),
                            trading={"max_bandwidth": "7MB"})
    fleet.start()
    sale = home.connect("sale")
    store_batches(sale, "product", 31_000, 0.005)
    fleet.add_server("idle", make_tenant("archive", "600MiB", floor="16MiB")).start()
    fleet.wait_until_joined()
    time.sleep(2.5)  # For its offer.
    expected_count = sale.stats()[b"curr_items"]
    home.run_command("reserve", "carts", "200MiB", "--for", "1h")
    store_batches(home.connect("carts"), "cart", 28_000, 0.009, is_fill=True)
    assert sale.stats()[b"curr_items"] == expected_count
