"""Resident memory with the smallest page_size, which gives the most metadata and the largest ledger."""

import random
from contextlib import ExitStack, closing

import pytest

from support.fleet import make_tenant, split_address
from support.processes import is_sanitizer_build, wait_until
from support.text_connection import TextConnection

MIB = 1 << 20

pytestmark = pytest.mark.skipif(is_sanitizer_build(), reason="a sanitizer needs memory of its own")


def fill_pages(server, page_count):
    """Stores a value of about one page for each. Returns the keys."""
    keys = [f"item:{index}" for index in range(page_count)]
    value = random.Random(1).randbytes(16_300)
    with closing(server.connect("shop")) as client:
        for start in range(0, page_count, 50):
            assert client.set_many(dict.fromkeys(keys[start:start + 50], value)) == []
    return keys


def test_unread_ledger_responses_fit_the_memory_budget(fleet):
    server = fleet.add_server("home", make_tenant("shop", "128MiB", floor="0B", compression="off", max_buffered="4MiB"),
                              make_tenant("neighbor", "4MiB", max_buffered="4MiB"), node={"page_size": "16KiB"})
    fleet.start()
    # The neighbor gets every other page, so that the ledger has an extent for each.
    server.connect("shop").delete_many(fill_pages(server, 7500)[::2])
    server.run_command("reserve", "neighbor", "60MiB", "--for", "1h", "--wait")
    with ExitStack() as stack:
        # Small segments keep the kernel's send buffer small.
        connections = [stack.enter_context(closing(TextConnection(split_address(server.admin_address), 500)))
                       for _ in range(60)]
        statuses = [connection.send_request(b"GET /v1/ledger HTTP/1.1\r\n\r\n").split()[1]
                    for connection in connections]
        assert server.get_resident_bytes() < (132 * 1.02 + 24 + 2 * 4) * MIB
        assert statuses[:2] == [b"200", b"200"]
        assert server.is_healthy()
    wait_until(lambda: server.send_request("/v1/ledger")[0] == 200, "a ledger after the clients have closed")


@pytest.mark.xfail(reason="N56: a page has about 600 bytes of metadata", raises=AssertionError,
                   strict=True)
def test_metadata_of_small_pages_is_within_two_percent_of_the_pool(fleet):
    resident_bytes = []
    for size_mib in (32, 288):
        server = fleet.add_server(f"home-{size_mib}", make_tenant("shop", f"{size_mib}MiB", compression="off"),
                                  node={"page_size": "16KiB", "seeds": []})
        server.start()
        fill_pages(server, size_mib * 64)
        resident_bytes.append(server.get_resident_bytes())
        server.stop()
    assert resident_bytes[1] - resident_bytes[0] <= 256 * 1.02 * MIB
