"""Runs the manual's code that fills the cache from a database against a writer."""

import re

from support.fleet import make_tenant
from support.processes import SOURCE_DIRECTORY


def load_read_through():
    """Fails if the manual has another fill, which would be untested."""
    manual = "".join(path.read_text() for path in SOURCE_DIRECTORY.glob("docs/*.md"))
    [source] = [code for code in re.findall(r"```python\n(.*?)```", manual, re.DOTALL) if "read_database" in code]
    namespace = {}
    exec(source, namespace)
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
