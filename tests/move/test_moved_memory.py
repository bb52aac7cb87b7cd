"""What a move does with a tenant's local and borrowed memory, under checked load and with faults."""

import json
import re
import signal
import subprocess
import time
from datetime import datetime, timedelta

import pytest

from faults.history_run import HistoryRun
from faults.ledger_checks import get_borrowed_pages, is_ownership_exact
from move.interrupted_moves import run_interrupted_moves
from support.fleet import make_tenant
from support.moves import add_server, move_tenant
from support.processes import wait_until
from support.text_connection import TextConnection
from support.values import make_incompressible_value


def store_items(server, prefix, count):
    items = {f"{prefix}:{index}": make_incompressible_value(f"{prefix}:{index}", 4000) for index in range(count)}
    client = server.connect("shop")
    for key, value in items.items():
        assert client.set(key, value)
    return items


def wait_for_items(first_home, home, items):
    """Only a write that outruns the link may evict, and that is counted. A move's loss would not be.

    After a stall of the lender, its borrower sheds gets for a while.
    """
    client = first_home.connect("shop")

    def has_all_items():
        hits = {key: value for key in items if (value := client.get(key)) is not None}
        assert all(value == items[key] for key, value in hits.items())
        return len(hits) + home.get_tenant_status("shop")["evicted_items"] >= len(items)

    wait_until(has_all_items, f"the items on {home.name}")


def list_borrowed_pages(server):
    return {(lease.lender_incarnation, lease.page) for lease in get_borrowed_pages(server.get_ledger())}


def test_borrowed_pages_and_the_reservation_stay_through_moves_also_to_the_lender(fleet):
    first = add_server(fleet, "first", make_tenant("shop", "8MiB", floor="8MiB", max_remote="24MiB"))
    second = add_server(fleet, "second", make_tenant("fixed", "8MiB", floor="8MiB"))
    lender = add_server(fleet, "lender", make_tenant("archive", "32MiB", floor="8MiB"))
    fleet.start()
    first.post_reservation("shop", "32MiB", "1h")
    wait_until(lambda: first.get_tenant_status("shop")["remote_pages"] >= 20, "remote pages")
    items = store_items(first, "first", 3000)
    pages = list_borrowed_pages(first)
    move_tenant("shop", first, second)
    assert list_borrowed_pages(second) >= pages
    assert second.get_tenant_status("shop")["reserved_pages"] == 32
    wait_for_items(first, second, items)
    assert second.get_metric("tenant_remote_hits_total", "shop") > 0
    # The further uploads go to pages that have had another server's writes.
    for source, destination in [(second, lender), (lender, first)]:
        items |= store_items(first, source.name, 500)
        move_tenant("shop", source, destination)
        wait_for_items(first, destination, items)
    wait_until(lambda: is_ownership_exact(server.get_ledger() for server in fleet.servers), "exact ownership")
    fleet.wait_until_exact()


def start_with_one_lender(fleet):
    """Returns the source, the destination and the lender, and the pages that "shop" has borrowed."""
    servers = [fleet.add_server(name, *tenants, trading={"lease_term": "10s"}) for name, tenants in [
        ("first", [make_tenant("shop", "8MiB")]), ("second", []), ("lender", [make_tenant("archive", "32MiB")])]]
    fleet.start()
    servers[0].post_reservation("shop", "16MiB", "1h")
    return *servers, wait_until(lambda: list_borrowed_pages(servers[0]), "remote pages")


def post_move(source, destination):
    """Unlike `memtide move`, needs no other server's status."""
    headers = {"Memtide-Nonce": source.get_json("/v1/nonce")["nonce"], "Content-Type": "application/json"}
    return source.send_request("/v1/move", "POST", json.dumps({"tenant": "shop", "to": destination.name}), headers)


def test_move_keeps_the_pages_of_a_lender_that_pauses_for_less_than_a_lease_term(fleet):
    first, second, lender, pages = start_with_one_lender(fleet)
    lender.pause()
    status, response = post_move(first, second)
    lender.send_signal(signal.SIGCONT)
    assert list_borrowed_pages(second if status == 200 else first) >= pages
    assert status == 400 and "has not answered" in response
    move_tenant("shop", first, second)
    assert list_borrowed_pages(second) >= pages


def test_moved_lender_recalls_its_pages_only_once_its_new_offer_has_spread(fleet):
    borrower, destination, lender, _ = start_with_one_lender(fleet)
    move_tenant("archive", lender, destination)

    def get_event_time(event):
        return datetime.fromisoformat(re.search(rf"time=(\S+)Z level=info event={event} ", lender.read_log())[1])

    assert get_event_time("tenant_stopping") - get_event_time("move_committing") >= timedelta(seconds=2)
    assert lender.get_status()["lent_pages"] == 0
    wait_until(lambda: [lease["node"] for lease in borrower.get_status()["borrowed"]] == ["second"], "the new lease")


def test_times_keep_their_meaning_on_a_server_with_another_uptime(fleet):
    prefix = ["unshare", "--map-root-user", "--time", "--monotonic", "40000000"]
    if subprocess.run([*prefix, "true"]).returncode != 0:
        pytest.skip("this machine does not allow time namespaces")
    first = add_server(fleet, "first", make_tenant("shop", "8MiB", idle_timeout="1h"))
    second = add_server(fleet, "second")
    second.command_prefix = prefix
    fleet.start()
    start_time = time.monotonic()
    first.post_reservation("shop", "8MiB", "1h")
    assert first.connect("shop").set("cart", b"1", expire=3600)
    connection = TextConnection(first.get_endpoint("shop"))
    for source, destination in [(first, second), (second, first)]:
        move_tenant("shop", source, destination)
        status, lifetime, idle_time = connection.send_request(b"mg cart t l\r\n").split()
        reserved_seconds = destination.get_tenant_status("shop")["reserved_seconds"]
        max_seconds = time.monotonic() - start_time + 2  # The reply has whole seconds.
        assert status == b"HD" and 0 <= int(idle_time[1:]) <= max_seconds
        assert abs(3600 - int(lifetime[1:])) <= max_seconds and abs(3600 - reserved_seconds) <= max_seconds


def start_with_gained_pages(fleet, **shop_keys):
    """Returns a server whose "shop" has filled pages of its neighbor, and the items."""
    source = add_server(fleet, "source", make_tenant("shop", "8MiB", **shop_keys),
                        make_tenant("archive", "31MiB", floor="4MiB"))
    fleet.start()
    source.post_reservation("shop", "32MiB", "1h")
    wait_until(lambda: source.get_tenant_status("shop")["local_pages"] >= 32, "the other tenant's pages")
    return source, store_items(source, "item", 5000)


def test_evacuation_to_an_empty_server_keeps_the_items_in_a_neighbors_pages(fleet):
    source, items = start_with_gained_pages(fleet)
    destination = add_server(fleet, "destination")
    fleet.start()
    source.run_command("evacuate", "source")
    wait_until(lambda: destination.get_status()["total_pages"] == 31 + 8, "the destination's configured pool")
    assert destination.get_tenant_status("shop")["evicted_items"] == 0
    wait_for_items(source, destination, items)


def test_move_that_would_lose_the_items_in_gained_pages_is_refused_unless_forced(fleet):
    source, items = start_with_gained_pages(fleet, max_remote="0B")
    destination = add_server(fleet, "destination")
    fleet.start()
    for arguments in (["move", "shop", "--to", "destination"], ["evacuate", "source"]):
        assert "would lose items" in source.run_command(*arguments, expected_code=1).stderr
    assert len(source.connect("shop").get_many(items)) == len(items)
    report = json.loads(source.run_command("move", "shop", "--to", "destination", "--force", "--json").stdout)
    assert destination.get_status()["total_pages"] == 8
    assert len(items) / 2 < report["lost_items"] <= destination.get_tenant_status("shop")["evicted_items"]


def test_move_fails_after_a_neighbor_has_lost_the_items_in_its_pages(fleet):
    source, items = start_with_gained_pages(fleet, max_remote="0B")
    add_server(fleet, "destination")
    fleet.start()
    result = source.run_command("move", "archive", "--to", "destination", expected_code=1)
    assert int(re.search(r"the move is complete, and tenants lost (\d+) items", result.stderr)[1]) > len(items) / 2


def test_a_tenant_with_more_local_pages_than_its_size_arrives_whole(fleet):
    source, items = start_with_gained_pages(fleet)
    destination = add_server(fleet, "destination", make_tenant("archive", "64MiB", floor="8MiB"))
    fleet.start()
    move_tenant("shop", source, destination)
    wait_until(lambda: destination.get_status()["total_pages"] == 64 + 8, "the destination's configured pool")
    assert destination.get_tenant_status("shop")["evicted_items"] == 0
    wait_for_items(source, destination, items)


def test_moves_under_load_lose_no_item_and_no_reply(fleet):
    first = add_server(fleet, "first", make_tenant("shop", "64MiB", max_remote="0B", floor="64MiB"))
    second = add_server(fleet, "second", make_tenant("other", "8MiB"), worker_threads=3)
    fleet.start()
    with HistoryRun(first.get_tenant_config("shop")["listen"], keys=2000, clients=4, rate=4000, no_losses=True,
                    no_ttls=True, filler_percent=0) as history:
        for source, destination in [(first, second), (second, first), (first, second)]:
            history.wait_for_count("hits", 500)
            move_tenant("shop", source, destination)
        history.wait_for_count("hits", 500)
    assert history.get_window().counts["lost_replies"] == 0


def test_interrupted_moves_give_no_old_value_and_lose_no_page(tmp_path):
    assert run_interrupted_moves(tmp_path, round_count=6, seed=47, max_fault_seconds=1.5)["hits"] > 0
