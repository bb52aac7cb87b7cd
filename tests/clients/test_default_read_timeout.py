"""Real clients fill a mostly remote tenant that has the default `read_timeout`.

On a slow machine any get can miss, so the tests require that each item hits once, and that only evictions remove one.
"""

import signal

import pylibmc
import pytest
from pymemcache.client.base import Client

from support.fleet import make_tenant
from support.processes import wait_until
from support.values import make_incompressible_value

MIB = 1 << 20
LOCAL_MIB = 8
REMOTE_MIB = 24

CLIENT_FACTORIES = {
    "pymemcache": lambda endpoint: Client(endpoint, default_noreply=False, no_delay=True, timeout=60),
    "pylibmc": lambda endpoint: pylibmc.Client(["%s:%d" % endpoint], binary=True, behaviors={
        "tcp_nodelay": True, "_poll_timeout": 60_000, "connect_timeout": 60_000}),
}


def start_servers(fleet):
    """Returns the server of the tenant "shop", once that has all of its pages, and its lender."""
    trading = {"lease_term": "20s"}
    home = fleet.add_server("home", make_tenant("shop", f"{LOCAL_MIB}MiB", max_remote=f"{REMOTE_MIB}MiB"),
                            trading=trading)
    lender = fleet.add_server("lender", make_tenant("archive", "64MiB", floor="8MiB"), trading=trading)
    fleet.start()
    home.run_command("reserve", "shop", f"{LOCAL_MIB + REMOTE_MIB}MiB", "--for", "1h")
    wait_until(lambda: home.get_tenant_status("shop")["remote_pages"] == REMOTE_MIB, "remote pages")
    return home, lender


@pytest.mark.parametrize("client_name, value_bytes", [("pymemcache", 300_000), ("pylibmc", 20_000)])
def test_misses_cause_no_error_and_remove_no_item(fleet, client_name, value_bytes):
    home, lender = start_servers(fleet)
    client = CLIENT_FACTORIES[client_name](home.get_endpoint("shop"))
    statistics_client = home.connect("shop")
    item_count = int(0.8 * (LOCAL_MIB + REMOTE_MIB) * MIB / value_bytes)
    items = {key: make_incompressible_value(key, value_bytes) for key in map(str, range(item_count))}
    unread_keys = set(items)
    store_count = 0

    def add_absent_items():
        nonlocal store_count
        store_count += sum(client.add(key, value) for key, value in items.items() if not client.touch(key, 0))
        return statistics_client.stats()[b"curr_items"] == item_count

    def read_items():
        for key in list(unread_keys):
            if (value := client.get(key)) is not None:
                assert value == items[key], f"key {key} has a wrong value"
                unread_keys.remove(key)
        return not unread_keys

    def count_remote_hits():
        initial_count = statistics_client.stats()[b"memtide_remote_hits"]
        assert all(client.get(key) in (value, None) for key, value in items.items())
        return statistics_client.stats()[b"memtide_remote_hits"] - initial_count

    wait_until(add_absent_items, "all items to be stored", timeout=300)
    lender.pause()
    assert not read_items()
    lender.send_signal(signal.SIGCONT)
    wait_until(lambda: add_absent_items() and read_items(), "a hit of each item", timeout=300)
    wait_until(lambda: add_absent_items() and count_remote_hits() > item_count // 2, "a pass of mostly remote hits",
               timeout=300)

    statistics = statistics_client.stats()
    assert statistics[b"memtide_remote_read_failures"] > 0
    assert store_count <= item_count + statistics[b"evictions"]
    assert statistics[b"memtide_checksum_failures"] == home.get_metric("lost_pages_total") == 0
