"""Each test asserts the right behaviour for a bug that is still open. The journal has a file for each."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from faults.fault_fleet import FaultFleet
from faults.test_documented_fill import load_read_through
from support.fleet import make_tenant, split_address
from support.namespace import drop_packets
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
