"""Upgrades of servers that lend and borrow, under checked load and with faults."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from faults.history_run import HistoryRun
from faults.ledger_checks import get_borrowed_pages
from support.certificates import issue_certificate, make_client_context
from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until
from support.programs import upgrade_server
from support.text_connection import TextConnection, format_store
from support.values import make_incompressible_value
from upgrade.interrupted_upgrades import run_interrupted_upgrades

LONG_TIMEOUTS = {"lease_term": "20s", "read_timeout": "10s"}
REMOTE_PAGE_COUNT = 24


def make_fixed_tenant(name, size="8MiB", **keys):
    return make_tenant(name, size, floor=size, **keys)


def borrow_pages(server):
    server.post_reservation("shop", f"{8 + REMOTE_PAGE_COUNT}MiB", "1h")
    wait_until(lambda: server.get_tenant_status("shop")["remote_pages"] >= REMOTE_PAGE_COUNT, "remote pages")


def store_items(server, prefix, items):
    """Stores as many bytes as the tenant has local memory, and adds them to `items`."""
    client = server.connect("shop")
    for first_index in range(0, 2000, 50):
        keys = [f"{prefix}:{index}" for index in range(first_index, first_index + 50)]
        batch = {key: make_incompressible_value(key, 4000) for key in keys}
        assert client.set_many(batch) == []
        items |= batch


def wait_for_items(server, items):
    """A lender's upgrade resets its borrowers' connections, so their next gets may miss.

    Only a write that outruns the link may evict, and that is counted. An upgrade's loss would not be.
    """
    client = server.connect("shop")

    def has_all_items():
        hits = client.get_many(list(items))
        assert all(value == items[key] for key, value in hits.items())
        return len(hits) + server.get_tenant_status("shop")["evicted_items"] >= len(items)

    wait_until(has_all_items, f"the items of {server.name}")
    assert server.get_metric("tenant_remote_hits_total", "shop") > 0


def test_a_server_that_lends_and_borrows_keeps_its_items_leases_and_connections(fleet):
    borrower = fleet.add_server("borrower", make_fixed_tenant("shop", max_remote=f"{REMOTE_PAGE_COUNT}MiB"),
                                trading=LONG_TIMEOUTS)
    middle = fleet.add_server("middle", make_fixed_tenant("shop", max_remote=f"{REMOTE_PAGE_COUNT}MiB"),
                              make_fixed_tenant("carts", "64MiB", max_remote="0B"),
                              make_tenant("archive", f"{8 + REMOTE_PAGE_COUNT}MiB", floor="8MiB"),
                              trading=LONG_TIMEOUTS)
    fleet.start()
    borrow_pages(borrower)
    fleet.add_server("lender", make_tenant("archive", "64MiB", floor="8MiB"), trading=LONG_TIMEOUTS)
    fleet.start()
    borrow_pages(middle)
    items = {borrower: {}, middle: {}}
    leases = [get_borrowed_pages(server.get_ledger()) for server in items]
    with HistoryRun(middle.get_tenant_config("carts")["listen"], keys=2000, clients=4, rate=4000, no_losses=True,
                    no_ttls=True, filler_percent=0, large_value_bytes=200_000, large_value_percent=1) as history:
        # The second round's uploads go to pages that have had writes, whose sequence numbers must continue.
        for prefix in ("first", "second"):
            for server in items:
                store_items(server, prefix, items[server])
            history.wait_for_count("hits", 500)
            upgrade_server(middle)
            for server in items:
                wait_for_items(server, items[server])
        history.wait_for_count("hits", 500)
    assert history.get_window().counts["lost_replies"] == 0
    assert [get_borrowed_pages(server.get_ledger()) for server in items] == leases
    assert [server.get_metric("page_server_fenced_operations_total") for server in fleet.servers] == [0, 0, 0]
    assert middle.get_status()["lent_pages"] > 0
    fleet.wait_until_exact()


def run_loader(connection, stop_event):
    """Sends sets without waiting for a reply until `stop_event`, and checks that each batch is executed once."""
    batch_count = 0
    while not stop_event.is_set():
        items = {f"load:{batch_count}:{index}": make_incompressible_value(f"{index}", 4000) for index in range(50)}
        connection.send_bytes(b"".join(format_store(key.encode(), value, b" noreply") for key, value in items.items())
                              + b"mn\r\n")
        batch_count += 1
    connection.send_bytes(b"mg absent\r\n")
    assert [connection.read_line() for _ in range(batch_count + 1)] == [b"MN"] * batch_count + [b"EN"]


def test_a_loader_that_waits_for_its_link_prevents_no_upgrade(fleet):
    """The history's clients wait for space too, so they abandon and retry registered writes."""
    borrower = fleet.add_server("borrower", make_fixed_tenant("shop", max_remote="96MiB"),
                                trading=LONG_TIMEOUTS | {"max_bandwidth": "4MiB/s"})
    fleet.add_server("lender", make_tenant("archive", "128MiB", floor="8MiB"), trading=LONG_TIMEOUTS)
    fleet.start()
    borrower.post_reservation("shop", "104MiB", "1h")
    wait_until(lambda: borrower.get_tenant_status("shop")["remote_pages"] >= 96, "remote pages")
    stop_event = threading.Event()
    with HistoryRun(borrower.get_tenant_config("shop")["listen"], keys=200, clients=4, rate=2000, filler_percent=0,
                    abandon_timeout="20ms") as history, ThreadPoolExecutor() as executor:
        loader = executor.submit(run_loader, TextConnection(borrower.get_endpoint("shop")), stop_event)
        try:
            wait_until(lambda: borrower.get_metric("tenant_pending_writes", "shop") > 100, "the loader's backlog")
            for _ in range(3):
                upgrade_server(borrower)
                history.wait_for_count("hits", 20)
        finally:
            stop_event.set()
        loader.result()


@pytest.mark.xfail(reason="a TLS connection has to execute its registered writes first", raises=pytest.fail.Exception,
                   strict=True)
@pytest.mark.skipif(is_sanitizer_build(), reason="the refusal takes 10 s, and does not depend on the build")
def test_a_tls_loader_that_waits_for_its_link_prevents_no_upgrade(fleet, tmp_path):
    authority = issue_certificate(tmp_path, "authority", is_authority=True)
    tls_keys = issue_certificate(tmp_path, "server", issuer=authority).get_tenant_keys()
    borrower = fleet.add_server("borrower", make_fixed_tenant("shop", max_remote="96MiB", **tls_keys),
                                trading=LONG_TIMEOUTS | {"max_bandwidth": "2MiB/s"})
    fleet.add_server("lender", make_tenant("archive", "128MiB", floor="8MiB"), trading=LONG_TIMEOUTS)
    fleet.start()
    borrower.post_reservation("shop", "104MiB", "1h")
    wait_until(lambda: borrower.get_tenant_status("shop")["remote_pages"] >= 96, "remote pages")
    connection = TextConnection(borrower.get_endpoint("shop"), tls=make_client_context(authority))
    with ThreadPoolExecutor() as executor:
        executor.submit(run_loader, connection, threading.Event())  # It ends with its connection.
        try:
            wait_until(lambda: borrower.get_metric("tenant_pending_writes", "shop") > 100, "the loader's backlog")
            try:
                upgrade_server(borrower)
            except AssertionError as error:
                assert "connections have delayed writes" in str(error)
                pytest.fail(str(error))
        finally:
            borrower.kill()


def test_interrupted_upgrades_give_no_old_value_and_lose_no_page(tmp_path):
    assert run_interrupted_upgrades(tmp_path, round_count=6, seed=47)["hits"] > 0
