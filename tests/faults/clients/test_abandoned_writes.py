"""A retry follows the abandoned write of its key, and plain use of short connections deletes no key."""

import fcntl
import itertools
import os
import random
import select
import signal
import socket
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from pathlib import Path

import pytest

from faults.history_run import HistoryRun
from support.fleet import Fleet, make_tenant
from support.processes import wait_until
from support.remote_tenant import RemoteTenant
from support.text_connection import TextConnection, format_store

TRIAL_COUNT = 60
SIOCOUTQNSD = 0x894B  # The ioctl that counts a socket's unsent bytes.
CLIENT_TIMEOUT_SECONDS = 0.02
SILENT_READ_REQUEST = b"cas %s 0 0 1 1 noreply\r\nx\r\n"  # Reads its item, and has no effect and no reply.


@pytest.fixture
def server(fleet):
    home = fleet.add_server("home", make_tenant("shop", "512MiB"))
    fleet.start()
    return home


@pytest.fixture
def shared_cpu(server):
    """Pins the test and `server` to one CPU, so that loopback delivers a client's packets before the server runs.

    A packet that a TCP timer sends can wait for the ksoftirqd of its CPU for milliseconds.
    """
    allowed_cpus = os.sched_getaffinity(0)
    cpus = {random.choice(sorted(allowed_cpus))}
    for thread_id in ["0", *os.listdir(f"/proc/{server.process.pid}/task")]:
        with suppress(ProcessLookupError):  # The thread has ended.
            os.sched_setaffinity(int(thread_id), cpus)
    yield
    os.sched_setaffinity(0, allowed_cpus)


def wait_for_closes(connection: TextConnection, open_count: int = 1) -> None:
    """A server closes a connection only after it has executed or dropped all of its requests."""
    wait_until(lambda: connection.get_statistic("curr_connections") == open_count, "closed connections")


@pytest.mark.parametrize("newer_request, newer_value", [
    (b"set %s 0 0 1\r\n9\r\n", b"9"), (b"delete %s\r\n", None), (b"flush_all\r\n", None)])
def test_write_behind_a_remote_read_does_not_overwrite_a_newer_one(remote_tenant, newer_request, newer_value):
    abandoned_requests = [
        b"replace %s 0 0 1\r\n2\r\n", b"append %s 0 0 1\r\n2\r\n", b"prepend %s 0 0 1\r\n2\r\n", b"incr %s 1\r\n",
        b"touch %s 1000\r\n", b"ms %s 1 MR\r\n2\r\n", b"get other\r\nset %s 0 0 1 noreply\r\n2\r\n",
        b"get other\r\nadd %s 0 0 1\r\n2\r\n"]
    keys = [b"key%d" % index for index in range(len(abandoned_requests))]
    current = TextConnection(remote_tenant.endpoint)
    for key in [b"other", *keys]:
        assert current.send_request(format_store(key, b"1")) == b"STORED"
    remote_tenant.demote_items()

    remote_tenant.lender.pause()
    clients = [TextConnection(remote_tenant.endpoint) for _ in keys]
    for client, key, request in zip(clients, keys, abandoned_requests):
        client.send_bytes(request % key)
        client.close()
    for key in keys:
        # A delete that reports its result would wait for the read timeout too.
        request = newer_request.replace(b"%s", key).replace(b"delete %s" % key, b"delete %s noreply" % key)
        current.send_bytes(request + b"mn\r\n")
        while current.read_line() != b"MN":
            pass
    remote_tenant.lender.send_signal(signal.SIGCONT)

    wait_for_closes(current)
    assert {key: current.get_value(key) for key in keys if current.get_value(key) != newer_value} == {}


def start_borrower(fleet: Fleet) -> tuple[RemoteTenant, Iterator[bytes]]:
    """Returns a tenant whose reads wait 250 ms for a paused lender, and the keys of its borrowed items."""
    tenant = RemoteTenant(fleet, trading={"read_timeout": "250ms", "lease_term": "20s"})
    items = {b"borrowed%d" % index: os.urandom(1000) for index in range(2000)}
    assert tenant.server.connect("shop").set_many(items) == []
    tenant.demote_items()
    return tenant, iter(items)


@contextmanager
def delay_nagle_client(tenant: RemoteTenant, borrowed_keys: Iterator[bytes]) -> Iterator[TextConnection]:
    """Yields a connection that uses Nagle's algorithm, and whose unacknowledged cas waits for a paused lender."""
    with closing(TextConnection(tenant.endpoint)) as connection:
        wait_until(lambda: connection.get_value(next(borrowed_keys)) is not None, "a hit")
        connection.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 0)
        for _ in range(20):  # The server's kernel then delays its acknowledgements.
            assert connection.send_request(b"mn\r\n") == b"MN"
        tenant.lender.pause()
        connection.send_bytes(SILENT_READ_REQUEST % next(borrowed_keys))
        yield connection
        tenant.lender.send_signal(signal.SIGCONT)


def test_writes_that_nagle_holds_back_do_not_overwrite_their_retries(fleet):
    tenant, borrowed_keys = start_borrower(fleet)
    current = TextConnection(tenant.endpoint)
    trial_indexes = itertools.count()

    def retry_writes() -> bool:
        """Returns whether all writes were pending. A slow machine can execute them before they are seen."""
        trial = next(trial_indexes)
        keys = [b"key%d-%d" % (trial, index) for index in range(20)]
        with delay_nagle_client(tenant, borrowed_keys) as waiting:
            for key in keys:
                if key != keys[-1]:  # The last set is then sent while bytes are unacknowledged.
                    time.sleep(0.005)
                waiting.send_bytes(format_store(key, b"old"))
            are_pending = False
            while not are_pending and not select.select([waiting.socket], [], [], 0.001)[0]:
                are_pending = current.get_statistic("memtide_pending_writes") == 1 + len(keys)
            if are_pending:
                for key in reversed(keys):
                    assert current.send_request(format_store(key, b"new")) == b"STORED"
            assert [waiting.read_line() for _ in keys] == [b"STORED"] * len(keys)
        assert [current.get_value(key) for key in keys] == [b"new" if are_pending else b"old"] * len(keys)
        return are_pending

    for _ in range(5):
        wait_until(retry_writes, "a trial with pending writes")


def test_delayed_connection_gets_the_write_that_nagle_holds_back(fleet):
    """The kernel alone acknowledges the cas after at least 40 ms. Load only adds time, so one fast trial suffices."""
    tenant, borrowed_keys = start_borrower(fleet)

    def is_write_released_early() -> bool:
        with delay_nagle_client(tenant, borrowed_keys) as waiting:
            start_time = time.monotonic()
            waiting.send_bytes(format_store(b"key", b"old"))
            time.sleep(0.02)
            unsent_bytes = int.from_bytes(fcntl.ioctl(waiting.socket, SIOCOUTQNSD, bytes(4)), sys.byteorder)
            elapsed_seconds = time.monotonic() - start_time
            assert waiting.read_line() == b"STORED"
        return unsent_bytes == 0 and elapsed_seconds < 0.025

    assert any(is_write_released_early() for _ in range(100))


def test_write_that_joins_requests_behind_a_lender_wait_keeps_its_value(fleet):
    tenant, borrowed_keys = start_borrower(fleet)
    current = TextConnection(tenant.endpoint)

    def keeps_later_value() -> bool:
        wait_until(lambda: current.get_value(next(borrowed_keys)) is not None, "a hit")
        waiting = TextConnection(tenant.endpoint)
        tenant.lender.pause()
        waiting.send_bytes(SILENT_READ_REQUEST % next(borrowed_keys))
        time.sleep(0.1)
        waiting.send_bytes(b"mn\r\n")
        assert current.send_request(format_store(b"key", b"first")) == b"STORED"
        waiting.send_bytes(format_store(b"key", b"second"))
        assert (waiting.read_line(), waiting.read_line()) == (b"MN", b"STORED")
        waiting.close()
        tenant.lender.send_signal(signal.SIGCONT)
        return current.get_value(b"key") == b"second"

    assert all(keeps_later_value() for _ in range(3))


def test_half_closed_retry_behind_an_earlier_remote_read_follows_a_closed_write(fleet):
    tenant, borrowed_keys = start_borrower(fleet)
    reader = TextConnection(tenant.endpoint)
    for _ in range(3):
        with delay_nagle_client(tenant, borrowed_keys) as retry:
            client = TextConnection(tenant.endpoint)
            assert client.send_request(b"mn\r\n") == b"MN"
            tenant.server.pause()
            client.send_bytes(format_store(b"key", b"old"))
            client.close()
            retry.send_bytes(format_store(b"key", b"new", b" noreply"))
            retry.socket.shutdown(socket.SHUT_WR)
            tenant.server.send_signal(signal.SIGCONT)
            assert retry.read_line() == b""
        wait_for_closes(reader)
        assert reader.get_value(b"key") == b"new"


def test_closed_retry_follows_a_closed_write_that_arrives_during_a_round(server):
    """The second pause can interrupt the round that follows the first one."""
    endpoint = server.get_endpoint("shop")
    reader = TextConnection(endpoint)
    keys = [b"key%d" % index for index in range(20)]
    for trial in range(TRIAL_COUNT):
        pairs = [(TextConnection(endpoint), TextConnection(endpoint)) for _ in keys]
        for connection in itertools.chain(*pairs):
            assert connection.send_request(b"mn\r\n") == b"MN"
        server.pause()
        reader.send_bytes(format_store(b"other", b"value"))
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        server.send_signal(signal.SIGCONT)
        time.sleep(trial / TRIAL_COUNT / 2000)
        server.pause()
        for key, (client, retry) in zip(keys, pairs):
            client.send_bytes(format_store(key, b"old"))
            client.close()
            retry.send_bytes(format_store(key, b"new", b" noreply"))
            retry.close()
        server.send_signal(signal.SIGCONT)
        assert reader.read_line() == b"STORED"
        wait_for_closes(reader)
        assert b"old" not in map(reader.get_value, keys)


@pytest.mark.parametrize("closes_before_retry", [True, False])
def test_write_to_a_paused_server_does_not_overwrite_its_retry(server, closes_before_retry):
    endpoint = server.get_endpoint("shop")
    reader = TextConnection(endpoint)
    keys = [b"key%d" % index for index in range(TRIAL_COUNT)]
    # Half of the connections are accepted before the pause.
    first = [TextConnection(endpoint) for _ in keys[::2]]
    retries = [TextConnection(endpoint) for _ in keys]
    for client in first + retries:
        assert client.send_request(b"mn\r\n") == b"MN"
    server.pause()
    first += [TextConnection(endpoint) for _ in keys[1::2]]
    for client, retry in zip(first, retries):
        retry.send_bytes(b"mn\r\n")  # The server then finds this connection first.
    for client, key in zip(first, keys):
        client.send_bytes(format_store(key, b"old"))
        if closes_before_retry:
            client.close()
    time.sleep(0.05)  # The clients' timeout.
    for client, retry, key in zip(first, retries, keys):
        retry.send_bytes(format_store(key, b"new"))
        client.close()
    server.send_signal(signal.SIGCONT)

    for retry in retries:
        assert (retry.read_line(), retry.read_line()) == (b"MN", b"STORED")
    wait_for_closes(reader, 1 + len(retries))
    assert [key for key in keys if reader.get_value(key) != b"new"] == []


@pytest.mark.parametrize("is_paused", [False, True])
def test_write_before_a_close_is_stored(server, is_paused):
    endpoint = server.get_endpoint("shop")
    reader = TextConnection(endpoint)
    for index in range(TRIAL_COUNT):
        client = TextConnection(endpoint)
        assert reader.send_request(format_store(b"key", b"previous")) == b"STORED"
        if is_paused:
            server.pause()
        # The connection's own earlier writes do not count.
        client.send_bytes(b"flush_all noreply\r\n" * (index % 2) + format_store(b"key", b"first", b" noreply")
                          + format_store(b"key", b"%d" % index, b" noreply"))
        client.socket.shutdown(socket.SHUT_WR)
        server.send_signal(signal.SIGCONT)
        assert client.read_line() == b""
        assert reader.get_value(b"key") == b"%d" % index


def test_parallel_bulk_loads_with_a_half_close_store_everything(server):
    endpoint = server.get_endpoint("shop")
    loader_count, key_count = 4, 100_000
    requests = [b"".join(format_store(b"%d:%d" % (loader, index), b"v" * 20, b" noreply") for index in range(key_count))
                for loader in range(loader_count)]

    def load_items(request: bytes) -> bytes:
        client = TextConnection(endpoint)
        client.send_bytes(request)
        client.socket.shutdown(socket.SHUT_WR)
        return client.read_line()

    with ThreadPoolExecutor(loader_count) as executor:
        assert list(executor.map(load_items, requests)) == [b""] * loader_count
    reader = TextConnection(endpoint)
    assert reader.get_statistic("memtide_abandoned_writes") == 0
    assert reader.get_statistic("total_items") == loader_count * key_count


def send_and_half_close(endpoint: tuple[str, int], request: bytes) -> bytes:
    """Returns the first line of the reply, once the server has closed the connection."""
    client = TextConnection(endpoint)
    client.send_bytes(request)
    client.socket.shutdown(socket.SHUT_WR)
    line = client.read_line()
    while client.read_line():
        pass
    client.close()
    return line


@pytest.mark.parametrize("request_bytes, final_value", [
    (b"incr key 1 noreply\r\n", b"400"), (b"append key 0 0 1\r\n0\r\n", b"0" * 401), (b"gat 3600 key\r\n", b"0")],
    ids=["incr", "append", "gat"])
def test_racing_updates_of_closing_clients_all_apply(server, request_bytes, final_value):
    endpoint = server.get_endpoint("shop")
    reader = TextConnection(endpoint)
    assert reader.send_request(format_store(b"key", b"0")) == b"STORED"
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(send_and_half_close, [endpoint] * 400, [request_bytes] * 400))
    assert reader.get_value(b"key") == final_value


def test_one_of_racing_half_closed_adds_is_stored(server):
    endpoint = server.get_endpoint("shop")
    owner = TextConnection(endpoint)
    with ThreadPoolExecutor(4) as executor:
        for _ in range(TRIAL_COUNT):
            owner.send_request(b"delete lock\r\n")
            replies = executor.map(send_and_half_close, [endpoint] * 4, [b"add lock 0 0 1\r\n1\r\n"] * 4)
            assert sorted(replies) == [b"NOT_STORED"] * 3 + [b"STORED"]


@pytest.mark.parametrize("old_value, tail", [
    (b"old", b"quit\r\n"), (b"old" * 100_000, b""), (b"old", format_store(b"other", b"v" * 300_000, b" noreply"))],
    ids=["quit", "large", "close_behind_the_window"])
def test_retry_follows_a_write_with_later_bytes(server, old_value, tail):
    endpoint = server.get_endpoint("shop")
    retry = TextConnection(endpoint)
    for _ in range(10):
        client = TextConnection(endpoint)
        assert client.send_request(b"mn\r\n") == b"MN"
        server.pause()
        retry.send_bytes(b"mn\r\n")  # The server then finds this connection first.
        client.send_bytes(format_store(b"key", old_value, b" noreply"))
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        retry.send_bytes(format_store(b"key", b"new"))
        client.send_bytes(tail)
        client.close()
        server.send_signal(signal.SIGCONT)
        assert (retry.read_line(), retry.read_line()) == (b"MN", b"STORED")
        wait_for_closes(retry)
        assert retry.get_value(b"key") == b"new"


@pytest.mark.parametrize("key_count, value_bytes, suffix", [(10, 30_000, b""), (30, 100, b" noreply")],
                         ids=["receive_window", "congestion_window"])
def test_retry_follows_a_pipeline_that_a_window_holds_back(request, server, key_count, value_bytes, suffix):
    if request.node.callspec.id == "congestion_window":  # Its rule covers only bytes that arrive without a delay.
        request.getfixturevalue("shared_cpu")
    endpoint = server.get_endpoint("shop")
    retry = TextConnection(endpoint)
    keys = [b"key%d" % index for index in range(key_count)]
    for _ in range(10):
        client = TextConnection(endpoint)
        client.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"reno")  # It does not pace.
        assert client.send_request(b"mn\r\n") == b"MN"
        server.pause()
        retry.send_bytes(b"mn\r\n")
        for key in keys:
            client.send_bytes(format_store(key, b"o" * value_bytes, suffix))
        time.sleep(CLIENT_TIMEOUT_SECONDS)
        client.close()
        retry.send_bytes(b"".join(format_store(key, b"new") for key in keys))
        server.send_signal(signal.SIGCONT)
        assert [retry.read_line() for _ in range(key_count + 1)] == [b"MN"] + [b"STORED"] * key_count
        wait_for_closes(retry)
        assert [key for key in keys if retry.get_value(key) != b"new"] == []


def test_closed_write_follows_an_earlier_one_of_an_open_connection_in_a_pause(server):
    endpoint = server.get_endpoint("shop")
    earlier, later = TextConnection(endpoint), TextConnection(endpoint)
    server.pause()
    earlier.send_bytes(format_store(b"key", b"old"))
    time.sleep(CLIENT_TIMEOUT_SECONDS)
    later.send_bytes(format_store(b"key", b"new", b" noreply"))
    later.close()
    time.sleep(CLIENT_TIMEOUT_SECONDS)
    server.send_signal(signal.SIGCONT)
    earlier.read_line()
    wait_for_closes(earlier)
    assert earlier.get_value(b"key") == b"new"


@pytest.mark.xfail(reason="n40: the close arrives after the write has been answered",
                   raises=AssertionError, strict=True)
def test_write_whose_close_the_network_delays_does_not_overwrite_a_newer_one(server):
    """`network` delivers in three parts what a client has sent at once before it closed."""
    endpoint = server.get_endpoint("shop")
    retry, network = TextConnection(endpoint), TextConnection(endpoint)
    abandoned = format_store(b"key", b"old") + format_store(b"other", b"v" * 300_000)
    network.send_bytes(abandoned[:10])
    retry.send_request(format_store(b"key", b"new"))
    network.send_request(abandoned[10:60_000])
    network.send_bytes(abandoned[60_000:])
    network.close()
    wait_for_closes(retry)
    assert retry.get_value(b"key") in (None, b"new")


def half_close_after_idle_time(server, request: bytes) -> tuple[bytes, bytes | None]:
    """`request` arrives with its close, after another client's set of "key". Returns its reply and the key's value."""
    endpoint = server.get_endpoint("shop")
    other, idle = TextConnection(endpoint), TextConnection(endpoint)
    assert idle.send_request(b"mn\r\n") == b"MN"
    time.sleep(0.06)
    assert other.send_request(format_store(b"key", b"other")) == b"STORED"
    server.pause()  # So that the request and the close arrive together.
    idle.send_bytes(request)
    idle.socket.shutdown(socket.SHUT_WR)
    server.send_signal(signal.SIGCONT)
    return idle.read_line(), other.get_value(b"key")


def test_set_that_the_network_delays_past_its_retry_restores_no_value(server):
    assert half_close_after_idle_time(server, format_store(b"key", b"old")) == (b"NOT_STORED", None)


@pytest.mark.xfail(reason="the same bytes arrive from a client whose set the network has delayed",
                   raises=AssertionError, strict=True)
def test_lone_set_before_a_half_close_of_an_idle_connection_is_stored(server):
    assert half_close_after_idle_time(server, format_store(b"key", b"new")) == (b"STORED", b"new")


def test_invalidating_cas_before_a_half_close_keeps_its_key(server):
    assert half_close_after_idle_time(server, b"ms key 5 C1 I\r\nstale\r\n") == (b"HD", b"stale")


def test_back_to_back_writes_on_consecutive_connections_delete_no_key(server):
    endpoint = server.get_endpoint("shop")
    reader = TextConnection(endpoint)
    keys = [b"key%d" % index for index in range(300)]
    for key in keys:
        for value in (b"first", b"second"):
            client = TextConnection(endpoint)
            client.send_bytes(format_store(key, value, b" noreply"))
            client.close()
    wait_until(lambda: reader.get_statistic("cmd_set") == 2 * len(keys), "the sets")
    assert [key for key in keys if reader.get_value(key) is None] == []


def test_writes_on_consecutive_connections_keep_the_last_value(server):
    endpoint = server.get_endpoint("shop")
    reader = TextConnection(endpoint)
    server.pause()  # Stands for the time that its threads take to wake up.
    for value in (b"first", b"second"):
        client = TextConnection(endpoint)
        client.send_bytes(format_store(b"key", value, b" noreply"))
        client.close()
    server.send_signal(signal.SIGCONT)
    wait_until(lambda: reader.get_statistic("total_connections") == 3, "the accepts")
    wait_for_closes(reader)
    assert reader.get_value(b"key") == b"second"


@pytest.mark.parametrize("other_key_count", [0, 600_000])
def test_buffered_write_before_a_close_is_stored(server, other_key_count):
    """As php-memcached does with OPT_BUFFER_WRITES."""
    endpoint = server.get_endpoint("shop")
    other = TextConnection(endpoint)
    other_stores = b"".join(format_store(b"other%d" % index, b"v", b" noreply") for index in range(other_key_count))
    for key in (b"cart%d" % trial for trial in range(1 if other_key_count else 10)):
        buffering = TextConnection(endpoint)
        assert buffering.get_value(key) is None
        time.sleep(0.06)
        assert other.send_request(other_stores + format_store(key, b"first")) == b"STORED"
        server.pause()  # So that the write and the close arrive together.
        buffering.send_bytes(format_store(key, b"second") + b"quit\r\n")
        buffering.socket.shutdown(socket.SHUT_WR)
        server.send_signal(signal.SIGCONT)
        wait_for_closes(other)
        assert other.get_value(key) == b"second"


def test_write_after_a_large_pipeline_and_another_write_is_stored(server):
    endpoint = server.get_endpoint("shop")
    other = TextConnection(endpoint)
    for key in (b"key%d" % index for index in range(TRIAL_COUNT)):
        client = TextConnection(endpoint)
        client.send_bytes(format_store(b"page", b"v" * 4000) * 10)
        assert [client.read_line() for _ in range(10)] == [b"STORED"] * 10
        assert other.send_request(format_store(key, b"first")) == b"STORED"
        client.send_bytes(format_store(key, b"second", b" noreply"))
        client.close()
        wait_for_closes(other)
        assert other.get_value(key) == b"second"


def test_concurrent_loads_of_the_same_keys_delete_none(server):
    endpoint = server.get_endpoint("shop")
    key_count = 20_000
    request = b"".join(format_store(b"key%d" % index, b"v" * 100, b" noreply") for index in range(key_count))
    with ThreadPoolExecutor(2) as executor:
        assert list(executor.map(send_and_half_close, [endpoint] * 2, [request] * 2)) == [b""] * 2
    reader = TextConnection(endpoint)
    assert (reader.get_statistic("total_items"), reader.get_statistic("curr_items")) == (2 * key_count, key_count)


def test_second_load_that_repeats_keys_stores_all(server):
    endpoint = server.get_endpoint("shop")
    key_count = 150_000
    stores = [format_store(b"key%d" % index, b"v") for index in range(key_count)]
    for requests in (stores, stores + stores[:100]):
        client = TextConnection(endpoint)
        with ThreadPoolExecutor(1) as executor:
            replies = executor.submit(lambda connection: list(iter(connection.read_line, b"")), client)
            client.send_bytes(b"".join(requests))
            client.socket.shutdown(socket.SHUT_WR)
            assert replies.result() == [b"STORED"] * len(requests)
    assert TextConnection(endpoint).get_statistic("curr_items") == key_count


def count_acceptor_wakeups(server) -> int:
    statuses = [path.read_text() for path in Path(f"/proc/{server.process.pid}/task").glob("*/status")]
    status = next(status for status in statuses if status.startswith("Name:\tacceptor\n"))
    return int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])


def test_idle_server_runs_no_pause_timer_and_still_orders_a_retry(server):
    endpoint = server.get_endpoint("shop")
    retry, client = TextConnection(endpoint), TextConnection(endpoint)
    assert retry.send_request(format_store(b"key", b"first")) == b"STORED"

    def is_timer_stopped() -> bool:
        wakeup_count = count_acceptor_wakeups(server)
        time.sleep(0.3)
        return count_acceptor_wakeups(server) == wakeup_count

    wait_until(is_timer_stopped, "an acceptor thread without wakeups")
    server.pause()
    client.send_bytes(format_store(b"key", b"old" * 100_000))
    time.sleep(CLIENT_TIMEOUT_SECONDS)
    client.close()
    retry.send_bytes(format_store(b"key", b"new"))
    server.send_signal(signal.SIGCONT)
    assert retry.read_line() == b"STORED"
    wait_for_closes(retry)
    assert retry.get_value(b"key") == b"new"


def test_write_after_a_delayed_flush_is_stored(server):
    endpoint = server.get_endpoint("shop")
    reader = TextConnection(endpoint)
    assert reader.send_request(format_store(b"key", b"old")) == b"STORED"
    assert reader.send_request(b"flush_all 1\r\n") == b"OK"
    wait_until(lambda: reader.get_value(b"key") is None, "the flush")
    assert reader.send_request(b"mn\r\n") == b"MN"  # This request starts after the due time.
    assert send_and_half_close(endpoint, format_store(b"key", b"new")) == b"STORED"
    assert reader.get_value(b"key") == b"new"


def test_half_closing_clients_lose_no_item_and_share_no_lock(server):
    address = server.get_tenant_config("shop")["listen"]
    with HistoryRun(address, keys=100, clients=6, pipeline=2, half_close_percent=20,
                    no_losses=True, no_ttls=True, filler_percent=0) as history:
        history.wait_for_count("half_closed_batches", 1000)


@pytest.mark.xfail(reason="the write lies further back than the server reads ahead",
                   raises=pytest.fail.Exception, strict=True)
def test_retry_follows_a_write_beyond_the_read_ahead(fleet):
    tenant = RemoteTenant(fleet, trading={"lease_term": "20s"}, max_buffered="4MiB")
    key = next(iter(tenant.store_remote_items())).encode()
    client, retry = TextConnection(tenant.endpoint), TextConnection(tenant.endpoint)
    tenant.lender.pause()
    client.send_bytes(b"mg %s v q\r\n" % key + b"".join(b"md %d q\r\n" % index for index in range(12_000))
                      + format_store(b"key", b"old", b" noreply"))
    client.socket.shutdown(socket.SHUT_WR)
    wait_until(lambda: retry.get_statistic("memtide_pending_writes") > 5000, "a full table")
    retry.send_bytes(format_store(b"key", b"new"))
    select.select([retry.socket], [], [], 5)  # It has no reply if it waits for the earlier write.
    tenant.lender.send_signal(signal.SIGCONT)
    assert retry.read_line() == b"STORED"
    wait_for_closes(retry)
    if retry.get_value(b"key") == b"old":
        pytest.fail("the abandoned write has replaced its retry")
