"""Expiry under steps of the wall clock, which libfaketime applies to the server process alone."""

import time
from pathlib import Path

import pytest

from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until

HOUR_SECONDS = 3600

pytestmark = pytest.mark.skipif(is_sanitizer_build(), reason="libfaketime crashes in a sanitizer's initialization")


def preload_faketime(patch):
    patch.setenv("LD_PRELOAD", str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))))
    patch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")


@pytest.fixture
def stepped_tenant(fleet, tmp_path, monkeypatch):
    """Returns a client, and a function that sets the offset of its server's wall clock."""
    offset_path = tmp_path / "clock-offset"

    def set_clock_offset(seconds):
        new_path = offset_path.with_suffix(".new")
        new_path.write_text(f"{seconds:+}\n")
        new_path.replace(offset_path)

    set_clock_offset(0)
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    with monkeypatch.context() as patch:
        preload_faketime(patch)
        patch.setenv("FAKETIME_TIMESTAMP_FILE", str(offset_path))
        patch.setenv("FAKETIME_NO_CACHE", "1")
        fleet.start()
    return server.connect("shop"), set_clock_offset


def test_step_back_does_not_extend_lifetimes(stepped_tenant):
    client, set_clock_offset = stepped_tenant
    client.set("relative", b"1", expire=2)
    client.set("absolute", b"1", expire=int(time.time()) + 2)
    client.set("flushed", b"1")
    set_clock_offset(-HOUR_SECONDS)
    wait_until(lambda: not client.get_many(["relative", "absolute"]), "the expiry of both items")
    assert client.get("flushed") == b"1"
    client.flush_all(delay=2)
    set_clock_offset(-2 * HOUR_SECONDS)
    wait_until(lambda: client.get("flushed") is None, "the delayed flush")


def test_step_forward_expires_nothing(stepped_tenant):
    client, set_clock_offset = stepped_tenant
    client.set("relative", b"1", expire=HOUR_SECONDS)
    client.set("absolute", b"1", expire=int(time.time()) + HOUR_SECONDS)
    client.set("flushed", b"1")
    client.flush_all(delay=HOUR_SECONDS)
    set_clock_offset(2 * HOUR_SECONDS)
    assert len(client.get_many(["relative", "absolute", "flushed"])) == 3
    assert abs(client.stats()[b"time"] - time.time()) < HOUR_SECONDS


@pytest.mark.parametrize("late_name", ["source", "destination"])
def test_a_moved_tenant_keeps_its_clock(fleet, monkeypatch, late_name):
    for name, tenant in [("source", "shop"), ("destination", "other")]:
        fleet.add_server(name, make_tenant(tenant, "8MiB"), trading={"lease_term": "20s"})
        with monkeypatch.context() as patch:
            if name == late_name:
                preload_faketime(patch)
                patch.setenv("FAKETIME", str(-HOUR_SECONDS))
            fleet.start()
    source = fleet.servers[0]
    client = source.connect("shop")
    client.set("lasting", b"1", expire=HOUR_SECONDS // 2)
    client.set("brief", b"1", expire=2)
    start_time = client.stats()[b"time"]
    source.run_command("move", "shop", "--to", "destination")
    assert start_time <= client.stats()[b"time"] < start_time + HOUR_SECONDS // 2
    wait_until(lambda: client.get("brief") is None, "the expiry")
    assert client.get("lasting") == b"1"
