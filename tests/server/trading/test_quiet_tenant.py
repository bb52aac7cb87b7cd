"""With the default idle_age, a quiet tenant keeps its items against neighbors that gain nothing from them."""

import pytest

from support.fleet import make_tenant
from support.processes import wait_until
from support.values import make_incompressible_value

MIB = 1 << 20
VALUE_BYTES = 8000
BATCH_COUNT = 64


def make_batch(prefix, index):
    keys = [f"{prefix}:{index}:{offset}" for offset in range(BATCH_COUNT)]
    return {key: make_incompressible_value(key, VALUE_BYTES) for key in keys}


def count_batches(byte_count):
    return byte_count // (BATCH_COUNT * VALUE_BYTES)


@pytest.mark.parametrize("neighbor", ["scan", "reservation"])
def test_neighbor_takes_empty_pages_and_no_items(fleet, neighbor):
    server = fleet.add_server("home", make_tenant("carts", "32MiB", floor="8MiB"), make_tenant("export", "16MiB"))
    fleet.add_server("lender", make_tenant("archive", "32MiB", floor="8MiB"))
    fleet.start()
    carts = server.connect("carts")
    batches = [make_batch("cart", index) for index in range(count_batches(24 * MIB))]
    for batch in batches:
        assert carts.set_many(batch) == []

    export = server.connect("export")
    scanned_batches = (make_batch("row", index) for index in range(1 << 30))
    if neighbor == "reservation":
        server.post_reservation("export", "128MiB", "1h")  # It falls short.

    def has_exhausted_the_lender():
        if neighbor == "scan":
            batch = next(scanned_batches)
            export.get_many(batch)
            export.set_many(batch)
        return server.get_tenant_status("export")["remote_pages"] >= 22

    wait_until(has_exhausted_the_lender, "the lender's empty pages")
    # The neighbor goes on for some rounds of gossip, with only live items left to take.
    message_count = server.get_metric("gossip_messages_sent_total")
    wait_until(lambda: has_exhausted_the_lender()
               and server.get_metric("gossip_messages_sent_total") >= message_count + 20, "further gossip")
    for batch in batches:
        assert carts.get_many(batch) == batch
