"""Compression on a real server: training in the background, streamed values, reports and the setting."""

import itertools
import json
import random
import socket

import pytest

from support.fleet import make_tenant
from support.processes import run_memtide, wait_until
from support.values import compress_stored_values


def make_row(index: int) -> bytes:
    """Too short to compress well without a dictionary."""
    generator = random.Random(index)
    fields = ["customer_identifier", "preferred_warehouse", "loyalty_points_balance", "shipping_zone_code",
              "abandoned_cart_count", "newsletter_frequency", "discount_percentage", "last_order_quantity"]
    return json.dumps({field: generator.randrange(100) for field in fields}).encode()


@pytest.fixture
def server(fleet):
    new_server = fleet.add_server("home", make_tenant("shop", "16MiB"))
    fleet.start()
    return new_server


def test_dictionary_is_trained_reported_and_flushed(server):
    client = server.connect("shop")
    indexes = itertools.count()

    def store_rows() -> bool:
        rows = {f"row:{index}": make_row(index) for index in itertools.islice(indexes, 1000)}
        assert client.set_many(rows) == []
        assert client.get_many(rows) == rows
        return server.get_tenant_status("shop")["compression_ratio"] > 2.5

    wait_until(store_rows, "a compression ratio of 2.5")
    old_rows = {f"row:{index}": make_row(index) for index in range(0, next(indexes), 50)}
    stored_rows = client.get_many(old_rows)
    assert stored_rows and stored_rows.items() <= old_rows.items()
    assert server.get_metric("tenant_dictionary_bytes", "shop") > 0
    assert server.get_metric("tenant_compression_saved_bytes", "shop") > server.get_metric("tenant_live_bytes", "shop")
    assert client.stats()[b"memtide_compression_saved_bytes"] > 0
    assert "saved by compression" in server.run_command("status").stdout
    client.flush_all()
    wait_until(lambda: server.get_metric("tenant_dictionaries", "shop") == 0, "the dictionaries to be freed")


@pytest.mark.parametrize("value_bytes", [1000, 60_000, 256 * 1024])
def test_large_values_are_compressed_and_keep_their_size(server, value_bytes):
    value = b"".join(map(make_row, range(2000)))[:value_bytes]
    client = server.connect("shop")
    with socket.create_connection(server.get_endpoint("shop")) as connection:
        connection.sendall(b"ms page %d s\r\n%b\r\nmg page s T100\r\nmn\r\n" % (len(value), value))
        replies = connection.makefile("rb")
        assert [replies.readline() for _ in range(3)] == [b"HD s%d\r\n" % len(value)] * 2 + [b"MN\r\n"]
    compress_stored_values(server, "shop")
    wait_until(lambda: server.get_metric("tenant_live_bytes", "shop") < len(value) / 3, "the plain value to be freed")
    assert client.touch("page", 1000)
    assert client.get("page") == value
    assert client.append("page", b"end")
    assert client.get("page") == value + b"end"


def test_reload_turns_compression_off_and_keeps_the_items(server):
    client = server.connect("shop")
    value = b"x" * 2000
    client.set("compressed", value)
    compress_stored_values(server, "shop")
    assert server.get_metric("tenant_live_bytes", "shop") < 100
    server.get_tenant_config("shop")["compression"] = "Off"
    server.reload()
    wait_until(lambda: "config_reloaded" in server.read_log())
    rows = {f"plain:{index}": value for index in range(7000)}
    assert client.set_many(rows) == []
    assert client.get_many(["compressed", *rows]) == {"compressed": value, **rows}
    assert server.get_metric("tenant_live_bytes", "shop") > len(rows) * len(value)

    server.get_tenant_config("shop")["compression"] = "zstd"
    server.write_config()
    assert 'expected "auto" or "off"' in run_memtide("check-config", server.config_path, expected_code=2).stderr
