"""Each test asserts the right behaviour for a bug that is still open. The journal has a file for each."""

import select
import signal
import socket
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from faults.fault_fleet import FaultFleet
from faults.test_documented_fill import load_read_through
from support.fleet import make_tenant, split_address
from support.namespace import drop_packets, replace_hosts_file
from support.processes import is_sanitizer_build, wait_until
from support.text_connection import TextConnection, format_store
from support.values import make_incompressible_value

MIB = 1 << 20
READER_COUNT = 20

without_sanitizers = pytest.mark.skipif(is_sanitizer_build(), reason="measures time or memory")


def reload_trading(server, **keys):
    server.config["trading"].update(keys)
    server.write_config()
    server.run_command("reload")


def store_items(server, item_count, value_bytes):
    """Stores slowly enough for the uploads to keep up. Returns the keys, oldest first."""
    keys = [f"item:{index}" for index in range(item_count)]
    with closing(server.connect("shop")) as client:
        for start in range(0, item_count, 50):
            batch = {key: make_incompressible_value(key, value_bytes) for key in keys[start:start + 50]}
            assert client.set_many(batch) == []
            time.sleep(0.005)
    return keys


@pytest.mark.xfail(reason="N7: the successor of a filler inherits its deadline", raises=AssertionError)
def test_filler_that_disconnects_late_costs_one_more_database_read(fleet):
    server = fleet.add_server("home", make_tenant("shop", "8MiB", miss_wait="2s"))
    fleet.start()

    def read_through(_):
        """Returns the count of database reads."""
        with closing(server.connect("shop")) as client:
            if client.get("price") is not None:
                return 0
            time.sleep(1.5)
            client.set("price", b"row")
            return 1

    with ThreadPoolExecutor(READER_COUNT) as executor:
        with closing(server.connect("shop")) as filler:
            assert filler.get("price") is None
            read_counts = executor.map(read_through, range(READER_COUNT))
            time.sleep(1.2)
        assert sum(read_counts) == 1


@pytest.mark.xfail(reason="N8: the add of the documented fill's marker ends miss_wait", raises=AssertionError)
def test_documented_fill_with_miss_wait_reads_the_database_once(fleet):
    server = fleet.add_server("home", make_tenant("shop", "8MiB", miss_wait="5s"))
    fleet.start()
    read_through = load_read_through()
    read_keys = []

    def read_database(key):
        read_keys.append(key)
        time.sleep(0.5)
        return b"row"

    clients = [server.connect("shop") for _ in range(READER_COUNT)]
    with ThreadPoolExecutor(READER_COUNT) as executor:
        assert set(executor.map(lambda client: read_through(client, "price", read_database), clients)) == {b"row"}
    assert len(read_keys) == 1


@without_sanitizers
@pytest.mark.xfail(reason="W1: each further silent lender adds a read_timeout to the wait", raises=AssertionError)
def test_pipeline_waits_once_for_many_silent_lenders(fleet):
    node = {"page_size": "256KiB", "worker_threads": 1}
    home = fleet.add_server("home", make_tenant("shop", "2MiB"), node=node, trading={"read_timeout": "10s"})
    lenders = [fleet.add_server(f"lender-{index}", make_tenant("archive", "2MiB", floor="1MiB"), node=node)
               for index in range(12)]
    fleet.start()
    home.post_reservation("shop", "14MiB", "1h")
    wait_until(lambda: len(home.get_status()["borrowed"]) == len(lenders), "a lease at each lender", timeout=10)
    # Each key is repeated, so that the pipeline reaches the lenders in different batches.
    keys = [key for key in store_items(home, 7000, 1000)[:5000:200] for _ in range(500)]
    reload_trading(home, read_timeout="50ms")
    with closing(TextConnection(home.get_endpoint("shop"))) as client:
        for lender in lenders:
            lender.pause()
        start_time = time.monotonic()
        client.send_bytes(b"".join(b"touch %s 3600\r\n" % key.encode() for key in keys))
        replies = {client.read_line() for _ in keys}
        wait_seconds = time.monotonic() - start_time
    for lender in lenders:
        lender.send_signal(signal.SIGCONT)
    assert replies <= {b"TOUCHED", b"NOT_FOUND"}
    assert wait_seconds < 0.3  # The bound is 200 ms.


@without_sanitizers
@pytest.mark.xfail(reason="N43: some sets wait for a full link far beyond 200 ms", raises=AssertionError)
def test_sets_on_a_full_link_wait_within_the_bound(fleet):
    home = fleet.add_server("home", make_tenant("shop", "64MiB"), trading={"max_bandwidth": "10MiB/s"})
    fleet.add_server("lender", make_tenant("archive", "512MiB", floor="8MiB"))
    fleet.start()
    home.post_reservation("shop", "320MiB", "1h")
    wait_until(lambda: home.get_tenant_status("shop")["remote_pages"] >= 200, "remote pages", timeout=10)
    value = make_incompressible_value("value", 100_000)
    end_time = time.monotonic() + 6

    def measure_sets(client_index):
        durations = []
        with closing(home.connect("shop")) as client:
            while (start_time := time.monotonic()) < end_time:
                assert client.set(f"{client_index}:{len(durations)}", value)
                durations.append(time.monotonic() - start_time)
                time.sleep(max(0, 0.2 - durations[-1]))
        return durations

    with ThreadPoolExecutor(64) as executor:
        longest_seconds = max(sum(executor.map(measure_sets, range(64)), [0]))
    assert longest_seconds < 0.4  # The bound is 200 ms.


@without_sanitizers
@pytest.mark.xfail(reason="N46: add is refused for up to 30 s at a suspect lender", raises=AssertionError)
def test_add_of_an_expired_key_stores_at_a_lender_that_stays_suspect(tmp_path):
    with FaultFleet(tmp_path, 64 * 1024, lease_term="3s") as fleet:
        home = fleet.add_proxied_server(make_tenant("shop", "2MiB"))
        lender = fleet.add_proxied_server(make_tenant("archive", "32MiB", floor="8MiB"))
        fleet.start()
        home.run_command("reserve", "shop", "12MiB", "--for", "1h", "--wait")
        client = home.connect("shop")
        keys = [f"lock:{index}" for index in range(20)]
        assert client.set_many(dict.fromkeys(keys, b"owner"), expire=4) == []
        store_items(home, 2500, 2000)
        with fleet.proxy.inject_fault(fleet.get_links_from(lender), delay_ms=300):
            end_time = time.monotonic() + 5  # Beyond both the TTL and one lease term of suspicion.
            while time.monotonic() < end_time:
                client.get_many(keys)
                time.sleep(0.1)
            refused_count = sum(not client.add(key, b"successor") for key in keys)
    assert refused_count == 0


@without_sanitizers
@pytest.mark.xfail(reason="N47: the evacuation is timed without the link's measured rate", raises=AssertionError)
def test_forced_drain_on_a_slow_link_keeps_recently_read_items(fleet):
    node = {"page_size": "64KiB"}
    home = fleet.add_server("home", make_tenant("shop", "8MiB", floor="8MiB", max_remote="8MiB"), node=node,
                            trading={"read_timeout": "10s"})
    lender = fleet.add_server("lender", make_tenant("archive", "32MiB", floor="8MiB"), node=node)
    fleet.start()
    home.run_command("reserve", "shop", "16MiB", "--for", "1h", "--wait")
    read_keys = store_items(home, 7000, 2000)[1500:2500]
    home.run_command("reserve", "shop", "0")
    client = home.connect("shop")

    def count_hits():
        return sum(len(client.get_many(read_keys[start:start + 50])) for start in range(0, len(read_keys), 50))

    time.sleep(1.5)
    initial_hit_count = count_hits()
    reload_trading(home, injected_latency="300ms")
    lender.run_command("drain", "--notice", "7s", "--force")
    assert count_hits() >= 0.9 * initial_hit_count


@without_sanitizers
@pytest.mark.xfail(reason="R8: unsent admin responses are outside the memory budget", raises=AssertionError)
def test_unread_ledger_responses_fit_the_memory_budget(fleet):
    server = fleet.add_server("home", make_tenant("shop", "128MiB", floor="0B", compression="off", max_buffered="4MiB"),
                              make_tenant("neighbor", "4MiB", max_buffered="4MiB"), node={"page_size": "16KiB"})
    fleet.start()
    budget_bytes = (132 * 1.02 + 24 + 2 * 4) * MIB
    # The neighbor gets every other page, so that the ledger has an extent for each.
    server.connect("shop").delete_many(store_items(server, 7500, 16_300)[::2])
    server.run_command("reserve", "neighbor", "60MiB", "--for", "1h", "--wait")
    with ExitStack() as stack:
        for _ in range(60):
            # Small segments keep the kernel's send buffer small.
            connection = stack.enter_context(closing(TextConnection(split_address(server.admin_address), 500)))
            connection.send_request(b"GET /v1/ledger HTTP/1.1\r\n\r\n")
        resident_bytes = server.get_resident_bytes()
    assert resident_bytes < budget_bytes


@pytest.mark.xfail(reason="R13: failed authentications are counted for each connection", raises=AssertionError)
def test_password_attempts_are_limited_across_connections(fleet):
    (fleet.directory / "passwords").write_text("alice:secret\n")
    server = fleet.add_server("home", make_tenant("shop", "8MiB", password_file="passwords"))
    fleet.start()
    end_time = time.monotonic() + 5
    failure_count = 0
    while failure_count < 500 and time.monotonic() < end_time:
        with closing(TextConnection(server.get_endpoint("shop"))) as client:
            for _ in range(5):
                reply = client.send_request(format_store(b"login", b"alice wrong%d" % failure_count))
                failure_count += reply == b"CLIENT_ERROR authentication failure"
    assert failure_count < 500


@pytest.mark.xfail(reason="B14: one retained seed restores all saved members", raises=AssertionError)
def test_server_that_moves_and_keeps_a_seed_drops_its_saved_members(fleet):
    for name in ("old", "new"):
        (fleet.directory / name).write_text(name * 16)
    old_seed = fleet.add_server("a", make_tenant("shop", "8MiB"), node={"cluster_key_file": "old", "seeds": []})
    moved = fleet.add_server("b", make_tenant("shop", "8MiB"), node={"cluster_key_file": "old"})
    fleet.start()
    moved.stop()
    new_seed = fleet.add_server("c", make_tenant("shop", "8MiB"), node={"cluster_key_file": "new", "seeds": []})
    new_seed.start()
    moved.config["node"].update(cluster_key_file="new", seeds=[new_seed.peer_address, old_seed.peer_address])
    moved.start()
    wait_until(lambda: new_seed.get_status()["member_count"] >= 2, "the moved server in the new fleet")
    document = moved.get_json("/v1/members")
    assert sorted(member["node"] for member in document["members"] + document["former_members"]) == ["b", "c"]


@without_sanitizers
@pytest.mark.xfail(reason="N50: concurrent appends take the copy lease from each other", raises=AssertionError)
def test_concurrent_appends_to_a_large_borrowed_value_make_progress(fleet):
    home = fleet.add_server("home", make_tenant("shop", "32MiB", max_value_size="16MiB"),
                            trading={"injected_latency": "2ms"})
    lender = fleet.add_server("lender", make_tenant("archive", "256MiB", floor="16MiB"))
    fleet.start()
    home.run_command("reserve", "shop", "160MiB", "--for", "1h", "--wait")
    with ExitStack() as stack:
        # The livelock outlasts the connections, so the teardown must not depend on a clean exit.
        stack.callback(lender.kill)
        stack.callback(home.kill)
        clients = [stack.enter_context(closing(TextConnection(home.get_endpoint("shop")))) for _ in range(300)]
        value = make_incompressible_value("large", 5000 * 1024)
        assert clients[0].send_request(format_store(b"large", value)) == b"STORED"
        store_items(home, 6000, 10_000)  # Demotes the large value.
        poller = select.poll()
        home.pause()  # Otherwise the first append can finish before the others arrive.
        for client in clients:
            client.send_bytes(format_store(b"large", b"0123456789", command=b"append"))
            poller.register(client.socket, select.POLLIN)
        home.send_signal(signal.SIGCONT)
        wait_until(lambda: len(poller.poll(0)) >= 10, "replies to 10 appends", timeout=5)


@without_sanitizers
@pytest.mark.own_network
@pytest.mark.xfail(reason="N51: one refused connection counts as the lender's crash", raises=AssertionError)
def test_firewall_reset_at_a_live_lender_does_not_let_add_overwrite(fleet):
    node = {"page_size": "256KiB"}
    home = fleet.add_server("home", make_tenant("shop", "2MiB"), node=node)
    lender = fleet.add_server("lender", make_tenant("archive", "32MiB", floor="8MiB"), node=node)
    fleet.start()
    home.run_command("reserve", "shop", "16MiB", "--for", "1h", "--wait")
    keys = store_items(home, 3000, 2000)[500:2000:5]
    stored_count = 0
    with closing(home.connect("shop")) as client:
        assert client.stats()[b"evictions"] == 0
        with drop_packets(f"tcp dport {split_address(lender.peer_address)[1]}", verdict="reject with tcp reset"):
            end_time = time.monotonic() + 3
            while stored_count == 0 and keys and time.monotonic() < end_time:
                client.get(keys.pop())  # Requires a connection to the lender.
                stored_count += client.add(keys.pop(), b"successor")
                time.sleep(0.01)
    assert stored_count == 0


@without_sanitizers
@pytest.mark.own_network
@pytest.mark.xfail(reason="N52: a reload resolves names on the signal thread", raises=AssertionError)
def test_shutdown_does_not_wait_for_the_name_server_of_a_reload(fleet, tmp_path):
    for name, text in (("resolv.conf", "nameserver 127.0.0.1\noptions timeout:30\n"),
                       ("nsswitch.conf", "hosts: files dns\n")):
        (tmp_path / name).write_text(text)
        subprocess.run(["mount", "--bind", tmp_path / name, f"/etc/{name}"], check=True)
    replace_hosts_file(tmp_path, {"cache.test": ["127.0.0.1"]})
    server = fleet.add_server("home", make_tenant("shop", "8MiB", listen="cache.test:11211", allow=["127.0.0.0/8"]))
    fleet.start()
    replace_hosts_file(tmp_path, {})
    with socket.socket(type=socket.SOCK_DGRAM) as silent_name_server:
        silent_name_server.bind(("127.0.0.1", 53))
        server.reload()
        select.select([silent_name_server], [], [], 2)  # Waits for the query, if the reload sends one.
        server.request_stop()
        try:
            wait_until(lambda: not server.is_running(), "the exit", timeout=5)
        finally:
            server.process.kill()
            server.wait_for_exit()
