"""pymemcache and pylibmc against a tenant whose data is mostly remote."""

import pylibmc
import pytest
from pymemcache.client.base import Client
from pymemcache.exceptions import MemcacheServerError

from support.values import make_incompressible_value

# A compressed copy would start a new pass through the local pages.
ITEMS = {f"item:{index}": make_incompressible_value(str(index), 160) for index in range(500)}


def test_pymemcache(remote_tenant):
    client = Client(remote_tenant.endpoint, timeout=60)  # Writes with noreply.
    client.set_many(ITEMS)
    client.set("counter", "41")
    assert client.version() == b"1.6.27"
    remote_tenant.demote_items()

    client.add("item:0", b"ignored")
    client.append("item:1", b"!")
    client.replace("item:2", b"replaced")
    client.delete("item:3")
    client.touch("item:4", -1)
    assert client.incr("counter", 1) == 42
    token = client.gets("item:5")[1]
    assert client.cas("item:5", b"swapped", token) is True
    assert client.cas("item:5", b"late", token) is False
    with pytest.raises(MemcacheServerError, match="object too large"):
        client.set("item:6", b"x" * (2 << 20), noreply=False)

    expected = {**ITEMS, "item:1": ITEMS["item:1"] + b"!", "item:2": b"replaced", "item:5": b"swapped"}
    for key in ("item:3", "item:4", "item:6"):
        del expected[key]
    assert client.get_many(ITEMS) == expected
    assert client.stats()[b"memtide_remote_hits"] >= len(ITEMS) * 0.9


@pytest.mark.parametrize("is_binary", [False, True], ids=["text", "binary"])
def test_pylibmc(remote_tenant, is_binary):
    client = pylibmc.Client(["%s:%d" % remote_tenant.endpoint], binary=is_binary,
                            behaviors={"cas": True, "tcp_nodelay": True})
    assert client.set_multi({**ITEMS, "counter": 41, "cart": {"books": [1, 2]}}) == []
    remote_tenant.demote_items()

    assert client.get_multi([*ITEMS, "absent"]) == ITEMS
    assert client.incr("counter") == 42
    assert client.get("counter") == 42
    cart, token = client.gets("cart")
    assert cart == {"books": [1, 2]}
    assert client.cas("cart", {}, token) and not client.cas("cart", cart, token)
    assert not client.add("item:0", b"ignored")
    assert client.touch("item:1", 100) and not client.touch("absent", 100)
    assert client.delete("item:2") and not client.delete("item:2")
    assert client.get_stats()[0][1]["version"] == b"1.6.27"
    assert remote_tenant.get_remote_hit_count() >= len(ITEMS) * 0.9
    assert client.flush_all()
    assert client.get_multi(list(ITEMS)) == {}
