"""`miss_wait` keeps a stampede of unmodified clients off the database."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from pymemcache.client.base import Client, PooledClient

from support.fleet import TIMEOUT_SECONDS, make_tenant
from support.processes import wait_until
from support.text_connection import TextConnection
from support.twemproxy import run_twemproxy

CLIENT_COUNT = 500


@pytest.fixture
def server(fleet):
    home = fleet.add_server("home", make_tenant("shop", "16MiB", miss_wait="10s"))
    fleet.start()
    return home


def wait_for_waiters(server, waiter_count):
    client = TextConnection(server.get_endpoint("shop"))
    wait_until(lambda: client.get_statistic("memtide_miss_waits") >= waiter_count, f"{waiter_count} waiters")


@pytest.mark.parametrize("does_filler_die", [False, True])
def test_stampede_reads_the_database_once(server, does_filler_die):
    readers = []

    def read_through(_):
        client = server.connect("shop")
        if (value := client.get("price")) is None:
            readers.append(client)
            wait_for_waiters(server, CLIENT_COUNT - 1)
            if does_filler_die and client is readers[0]:
                return client.close()
            client.set("price", value := b"9.99")
        return value

    with ThreadPoolExecutor(CLIENT_COUNT) as executor:
        values = list(executor.map(read_through, range(CLIENT_COUNT)))
    assert len(readers) == 1 + does_filler_die
    assert values.count(b"9.99") == CLIENT_COUNT - does_filler_die


@pytest.mark.xfail(reason="n135: a connection never waits for itself", raises=AssertionError, strict=True)
def test_threads_that_share_a_pool_read_the_database_once(server):
    pool = PooledClient(server.get_endpoint("shop"), timeout=TIMEOUT_SECONDS)
    observer = TextConnection(server.get_endpoint("shop"))
    assert pool.get("price") is None
    with ThreadPoolExecutor() as executor:
        reader = executor.submit(pool.get, "price")
        wait_until(lambda: reader.done() or observer.get_statistic("memtide_miss_waits") > 0, "the second get")
        pool.set("price", b"9.99")
        assert reader.result() == b"9.99"


def test_proxies_that_fill_for_each_other_do_not_deadlock(fleet, server):
    shards = {"shop": server.get_endpoint("shop")}
    with run_twemproxy(fleet, shards) as east, run_twemproxy(fleet, shards) as west, ThreadPoolExecutor() as executor:
        def connect(endpoint):
            return Client(endpoint, default_noreply=False, timeout=TIMEOUT_SECONDS)

        # The clients of one proxy share a connection, on which the fill would queue behind a waiting get.
        assert [connect(east).get("a"), connect(east).get("a"), connect(west).get("b")] == [None] * 3
        waiter = executor.submit(connect(east).get, "b")
        wait_for_waiters(server, 1)
        assert connect(west).get("a") is None
        connect(west).set("b", b"filled")
        assert waiter.result() == b"filled"
    assert server.connect("shop").stats()[b"memtide_miss_waits"] == 1


def test_wait_ends_at_its_deadline_and_with_its_tenant(server):
    filler, waiter, last = (TextConnection(server.get_endpoint("shop")) for _ in range(3))
    assert filler.get_value(b"a") is None
    last.send_bytes(b"mg a\r\n")
    wait_for_waiters(server, 1)
    server.get_tenant_config("shop")["miss_wait"] = "300ms"
    server.write_config()
    server.run_command("reload")
    assert [filler.get_value(b"b"), waiter.get_value(b"b")] == [None, None]
    server.stop()
    assert last.read_line() == b""
