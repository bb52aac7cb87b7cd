"""Peak resident memory against the budget of docs/configuration.md."""

import random
import resource
import select
import signal
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import pytest

from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until
from support.text_connection import TextConnection
from support.values import compress_stored_values

MIB = 1 << 20

pytestmark = pytest.mark.skipif(is_sanitizer_build(), reason="a sanitizer needs memory of its own")


def get_budget_bytes(size_mib, buffered_mib):
    return (size_mib * 1.02 + 24 + buffered_mib) * MIB


def test_gets_of_large_borrowed_values_stay_within_the_budget(fleet):
    server = fleet.add_server("a", make_tenant("shop", "64MiB", max_value_size="24MiB", compression="off"),
                              node={"worker_threads": 8}, trading={"read_timeout": "10s"})
    fleet.add_server("lender", make_tenant("archive", "400MiB", floor="16MiB"))
    fleet.start()
    server.run_command("reserve", "shop", "384MiB", "--for", "1h", expected_code=None)
    wait_until(lambda: server.get_tenant_status("shop")["remote_pages"] >= 280)
    value = random.Random(1).randbytes(24 * MIB)
    clients = [server.connect("shop") for _ in range(8)]
    for index in range(10):
        clients[0].set(f"key{index}", value)
    with ThreadPoolExecutor(len(clients)) as executor:
        assert all(executor.map(lambda index: clients[index].get(f"key{index}") in (value, None), range(len(clients))))
    print("remote hits:", server.get_metric("tenant_remote_hits_total", "shop"))
    assert server.get_resident_bytes("VmHWM") <= get_budget_bytes(64, 64)


def test_compression_stays_within_a_small_budget(fleet):
    server = fleet.add_server("a", make_tenant("shop", "16MiB", max_buffered="4MiB"), node={"worker_threads": 16})
    fleet.start()
    generator = random.Random(1)
    text = b" ".join(generator.choices([generator.randbytes(5).hex().encode() for _ in range(5000)], k=23_000))
    clients = [server.connect("shop") for _ in range(16)]
    for client in clients:
        for index in range(80):
            client.set(f"page{index}", text)
    wait_until(lambda: server.get_metric("tenant_compression_saved_bytes", "shop") > 0, "a compressed value")
    for client in clients:
        for index in range(80):
            client.get(f"page{index}")
    assert server.get_resident_bytes("VmHWM") <= get_budget_bytes(16, 4)


def test_concurrent_compression_stays_within_a_small_budget(fleet):
    server = fleet.add_server("a", make_tenant("shop", "16MiB", max_buffered="4MiB"), node={"worker_threads": 16})
    fleet.start()
    value = bytes(random.Random(1).choices(range(100), k=260_000))  # Compresses by about a sixth.

    def store_and_read(client):
        for index in range(50):
            client.set(f"page{index}", value)
            client.get(f"page{index}")

    with ThreadPoolExecutor(16) as executor:
        for future in [executor.submit(store_and_read, server.connect("shop")) for _ in range(16)]:
            future.exception()  # The server may refuse a set, or close a connection that exceeds max_buffered.
    assert server.get_resident_bytes("VmHWM") <= get_budget_bytes(16, 4)


def test_writes_beside_stalled_lines_stay_within_the_budget(fleet):
    server = fleet.add_server("a", make_tenant("shop", "64MiB"), node={"worker_threads": 4})
    fleet.start()
    for key_count in (2_600_000, 20_000, 0):
        with ExitStack() as stack:
            idle, writer, *stalled_clients = (
                stack.enter_context(closing(TextConnection(server.get_endpoint("shop")))) for _ in range(72))
            for client in stalled_clients:
                client.socket.settimeout(0.05)
                with suppress(OSError):  # The server may stop reading the line, or close the connection.
                    client.send_bytes(b"get " + b"k " * 450_000)
            idle.send_bytes(b"get a")
            for first in range(0, key_count, 10_000):
                stores = (b"set f%d 0 0 1 noreply\r\nx\r\n" % index for index in range(first, first + 10_000))
                writer.send_request(b"".join(stores) + b"mn\r\n")
    assert server.get_resident_bytes("VmHWM") <= get_budget_bytes(64, 64)


@pytest.fixture
def idle_crowd(fleet):
    """A server with 4 MiB of max_buffered, and its 6,000 connections."""
    connection_count = 6000
    _, descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    if descriptor_limit < 2 * connection_count:
        pytest.skip("ulimit -n is too low")
    resource.setrlimit(resource.RLIMIT_NOFILE, (descriptor_limit, descriptor_limit))
    server = fleet.add_server("a", make_tenant("shop", "16MiB", max_buffered="4MiB"))
    fleet.start()
    with ExitStack() as stack:
        clients = [stack.enter_context(closing(TextConnection(server.get_endpoint("shop"))))
                   for _ in range(connection_count)]
        for client in clients:
            client.send_request(b"mn\r\n")
        yield server, clients


def send_burst_of_multigets(server, clients):
    server.pause()
    for client in clients:
        client.send_bytes(b"get" + b" product:12345678901" * 1000 + b"\r\n")
    server.send_signal(signal.SIGCONT)
    for client in clients:
        assert client.send_request(b"") == b"END"


def test_burst_of_multigets_stays_within_max_buffered(idle_crowd):
    server, clients = idle_crowd
    wait_until(lambda: server.get_resident_bytes("VmHWM") > 32 * MIB, "the population of the pool")
    idle_bytes = server.get_resident_bytes("VmHWM")
    send_burst_of_multigets(server, clients)
    assert server.get_resident_bytes("VmHWM") <= idle_bytes + 4 * MIB


@pytest.mark.xfail(reason="the connections themselves are outside the budget", raises=AssertionError, strict=False)
def test_thousands_of_connections_stay_within_the_budget(idle_crowd):
    server, clients = idle_crowd
    send_burst_of_multigets(server, clients)
    assert server.get_resident_bytes("VmHWM") <= get_budget_bytes(16, 4)


def test_stalled_lines_beyond_the_buffers_delay_no_other_line(fleet):
    server = fleet.add_server("a", make_tenant("shop", "16MiB", max_buffered="4MiB"), node={"worker_threads": 1})
    fleet.start()
    line = b"get" + b" product:12345678901" * 3000
    with ExitStack() as stack:
        *stalled_clients, client = (
            stack.enter_context(closing(TextConnection(server.get_endpoint("shop")))) for _ in range(900))
        for stalled_client in stalled_clients:
            stalled_client.send_bytes(line)
        client.socket.settimeout(3)
        assert client.send_request(line + b"\r\n") == b"END"


def test_slow_readers_beyond_the_buffers_delay_no_other_line(fleet):
    server = fleet.add_server("a", make_tenant("shop", "16MiB", max_buffered="4MiB"), node={"worker_threads": 1})
    fleet.start()
    server.connect("shop").set("product:12345678901", random.Random(1).randbytes(1000))
    line = b"get" + b" product:12345678901" * 3000 + b"\r\n"
    with ExitStack() as stack:
        *readers, client = (
            stack.enter_context(closing(TextConnection(server.get_endpoint("shop")))) for _ in range(300))
        for reader in readers:
            reader.send_bytes(line)
            reader.socket.setblocking(False)
        client.send_bytes(line)
        for _ in range(30):
            for reader in readers:
                with suppress(OSError):  # It has no reply yet, or is closed.
                    reader.socket.recv(50_000)
            time.sleep(0.1)
        poller = select.poll()  # select.select rejects descriptors above 1023.
        poller.register(client.socket, select.POLLIN)
        assert poller.poll(0)


def test_slow_readers_of_compressed_values_stay_within_the_budget(fleet):
    server = fleet.add_server("a", make_tenant("shop", "16MiB", max_buffered="4MiB"))
    fleet.start()
    server.connect("shop").set("page", b"".join(b"<td>%06d</td>" % row for row in range(4000)))
    compress_stored_values(server, "shop")
    with ExitStack() as stack:
        readers = [stack.enter_context(closing(TextConnection(server.get_endpoint("shop"), max_segment_bytes=1400)))
                   for _ in range(900)]
        for reader in readers:
            reader.send_bytes(b"get" + b" page" * 100 + b"\r\n")
        for reader in readers:
            reader.read_line()
        assert server.connect("shop").stats()[b"memtide_buffered_bytes"] <= 4 * MIB


@pytest.mark.parametrize("value_bytes", [1000, 15_000])
@pytest.mark.parametrize("bottleneck", ["max_client_bandwidth", "unix_socket"])
def test_replies_that_wait_for_the_rate_or_a_unix_socket_stay_within_the_budget(fleet, bottleneck, value_bytes):
    with ExitStack() as stack:
        path = stack.enter_context(tempfile.TemporaryDirectory()) + "/shop.sock"
        keys = {bottleneck: path if bottleneck == "unix_socket" else "10MB/s"}
        server = fleet.add_server("a", make_tenant("shop", "16MiB", max_buffered="4MiB", **keys))
        fleet.start()
        server.connect("shop").set("page", random.Random(1).randbytes(value_bytes))
        endpoint = path if bottleneck == "unix_socket" else server.get_endpoint("shop")
        readers = [stack.enter_context(closing(TextConnection(endpoint))) for _ in range(900)]
        for reader in readers:
            reader.send_bytes(b"get" + b" page" * 100 + b"\r\n")
        for reader in readers:
            reader.read_line()
        statistics = server.connect("shop").stats()
        assert statistics[b"memtide_buffered_bytes"] <= 4 * MIB
        assert statistics[b"memtide_evicted_connections"] == 0


def test_line_that_arrives_slowly_delays_no_other_line(fleet):
    server = fleet.add_server("a", make_tenant("shop", "16MiB", max_buffered="4MiB"), node={"worker_threads": 1})
    fleet.start()
    with ExitStack() as stack:
        owner, client = (stack.enter_context(closing(TextConnection(server.get_endpoint("shop")))) for _ in range(2))
        owner.send_bytes(b"get" + b" product:12345678901" * 170_000)
        for index in range(30):
            if index == 5:
                client.send_bytes(b"get" + b" product:12345678901" * 1500 + b"\r\n")
            owner.send_bytes(b" k")
            time.sleep(0.1)
        poller = select.poll()
        poller.register(client.socket, select.POLLIN)
        assert poller.poll(0)
