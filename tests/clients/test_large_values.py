"""Values up to `max_value_size`, in both tiers."""

import random

import pylibmc
import pytest
from pymemcache.exceptions import MemcacheServerError

from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until
from support.remote_tenant import RemoteTenant
from support.text_connection import TextConnection, format_store

MIB = 1 << 20


def test_largest_value_in_each_protocol_needs_no_buffer(fleet):
    server = fleet.add_server("home", make_tenant("shop", "256MiB", max_value_size="64MiB"))
    fleet.start()
    initial_bytes = server.get_resident_bytes("VmHWM")
    text = server.connect("shop")
    meta = TextConnection(server.get_endpoint("shop"))
    binary = pylibmc.Client(["%s:%d" % server.get_endpoint("shop")], binary=True)
    value = random.randbytes(64 * MIB)
    assert text.set("k", value) and meta.get_value(b"k") == value
    value = value[::-1]
    assert meta.send_request(b"ms k %d\r\n%s\r\n" % (len(value), value)) == b"HD" and binary.get("k") == value
    value = value[::-1]
    assert binary.set("k", value) and text.get("k") == value
    assert is_sanitizer_build() or server.get_resident_bytes("VmHWM") - initial_bytes < (256 + 16) * MIB


def test_limit_is_reloaded_for_open_connections(fleet):
    server = fleet.add_server("home", make_tenant("shop", "32MiB"))
    fleet.start()
    client = TextConnection(server.get_endpoint("shop"))
    assert client.send_request(format_store(b"k", b"v" * MIB)) == b"STORED"
    request = format_store(b"k", b"v" * (MIB + 1))
    assert client.send_request(request) == b"SERVER_ERROR object too large for cache"
    assert client.get_value(b"k") is None

    server.get_tenant_config("shop")["max_value_size"] = "5MiB"
    server.reload()
    wait_until(lambda: client.send_request(request) == b"STORED", "the higher limit")
    assert server.connect("shop").stats("settings")[b"item_size_max"] == 5 * MIB

    server.get_tenant_config("shop")["max_value_size"] = "1KiB"
    server.write_config()
    server.run_command("reload")
    with pytest.raises(MemcacheServerError):
        server.connect("shop").set("other", b"v" * 1025)
    assert client.get_value(b"k") == b"v" * (MIB + 1)


def test_borrowed_value_that_takes_several_round_trips(fleet):
    tenant = RemoteTenant(fleet, max_value_size="4MiB")
    client = tenant.server.connect("shop")
    value = random.randbytes(4 * MIB)
    client.set("k", value)
    tenant.demote_items()
    assert client.get("k") == value
    assert tenant.get_remote_hit_count() == 1
