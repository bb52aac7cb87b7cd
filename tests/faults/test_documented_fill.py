"""Runs the `read_through` function of docs/guarantees.md against a writer."""

import re

from support.fleet import make_tenant
from support.processes import SOURCE_DIRECTORY


def load_read_through():
    source = re.search(r"```python\n(.*?)```", (SOURCE_DIRECTORY / "docs/guarantees.md").read_text(), re.DOTALL)
    namespace = {}
    exec(source[1], namespace)
    return namespace["read_through"]


def test_late_fill_does_not_store_an_old_row(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    cache = server.connect("shop")
    read_through = load_read_through()

    def read_before_update(key):
        cache.delete(key)  # The writer commits, and invalidates the key, after this reader has read the row.
        cache.add(key, b"\0pending")  # Another reader reserves the key.
        return b"old"

    assert read_through(cache, "price", read_before_update) == b"old"
    assert read_through(cache, "price", lambda _key: b"new") == b"new"
    assert cache.get("price") == b"new"
