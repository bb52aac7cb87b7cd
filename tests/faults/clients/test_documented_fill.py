"""Runs the manual's code that fills the cache from a database against a writer."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

from support.fleet import make_tenant
from support.processes import SOURCE_DIRECTORY, wait_until

READER_COUNT = 20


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


def test_documented_fill_with_miss_wait_reads_the_database_once(fleet):
    server = fleet.add_server("home", make_tenant("shop", "8MiB", miss_wait="10s"))
    fleet.start()
    read_through = load_read_through()
    observer = server.connect("shop")
    read_keys = []

    def read_database(key):
        read_keys.append(key)
        wait_until(lambda: len(read_keys) > 1 or observer.stats()[b"memtide_miss_waits"] >= READER_COUNT - 1,
                   "the other readers' waits")
        return b"row"

    clients = [server.connect("shop") for _ in range(READER_COUNT)]
    with ThreadPoolExecutor(READER_COUNT) as executor:
        assert set(executor.map(lambda client: read_through(client, "price", read_database), clients)) == {b"row"}
    assert len(read_keys) == 1


def test_filler_that_disconnects_late_costs_one_more_database_read(fleet):
    server = fleet.add_server("home", make_tenant("shop", "8MiB", miss_wait="6s"))
    fleet.start()
    observer, filler, *clients = [server.connect("shop") for _ in range(2 + READER_COUNT)]
    read_clients = []

    def read_through(client):
        if (row := client.get("price")) is not None:
            return row
        read_clients.append(client)
        time.sleep(max(0, start_time + 6.5 - time.monotonic()))  # Beyond the first filler's deadline.
        client.set("price", b"row")
        return b"row"

    assert filler.get("price") is None
    start_time = time.monotonic()
    with ThreadPoolExecutor(READER_COUNT) as executor:
        rows = executor.map(read_through, clients)
        wait_until(lambda: observer.stats()[b"memtide_miss_waits"] == READER_COUNT, "the readers' waits")
        time.sleep(max(0, start_time + 3.5 - time.monotonic()))
        filler.close()
        assert set(rows) == {b"row"}
    assert len(read_clients) == 1
