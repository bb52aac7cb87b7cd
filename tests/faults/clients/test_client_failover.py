"""A client that sends a key to a second shard while the first one does not answer."""

import signal

import pytest

from support.fleet import make_tenant


@pytest.mark.xfail(reason="R2: shards are independent caches", raises=AssertionError, strict=True)
def test_a_client_that_returns_to_a_paused_shard_reads_no_old_value(fleet):
    home, substitute = (fleet.add_server(name, make_tenant("carts", "8MiB")) for name in "ab")
    fleet.start()
    home.connect("carts").set("cart", b"old")
    home.pause()
    substitute.connect("carts").set("cart", b"new")
    home.send_signal(signal.SIGCONT)
    assert home.connect("carts").get("cart") in (b"new", None)
