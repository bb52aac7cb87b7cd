"""Upper bounds on the waits for lenders. A slow machine slows their ObservedClock too."""

import itertools
import select
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import pytest

from faults.clients.test_concurrent_appends import APPEND_REQUEST, store_borrowed_value
from faults.lenders.test_slow_evacuation import reload_trading, store_items
from support.fleet import make_tenant
from support.observed_clock import ObservedClock
from support.processes import is_sanitizer_build, wait_until
from support.text_connection import TextConnection, format_store
from support.values import make_incompressible_value

pytestmark = pytest.mark.skipif(is_sanitizer_build(), reason="the bounds include the requests' CPU time")


def list_readable_clients(clients):
    poller = select.poll()
    for client in clients:
        poller.register(client.socket, select.POLLIN)
    descriptors = dict(poller.poll(0))
    return [client for client in clients if client.socket.fileno() in descriptors]


def test_pipeline_waits_once_for_many_silent_lenders(fleet):
    node = {"page_size": "256KiB", "worker_threads": 1}
    home = fleet.add_server("home", make_tenant("shop", "2MiB"), node=node, trading={"read_timeout": "10s"})
    lenders = [fleet.add_server(f"lender-{index}", make_tenant("archive", "2MiB", floor="1MiB"), node=node)
               for index in range(12)]
    fleet.start()
    home.post_reservation("shop", "14MiB", "1h")
    wait_until(lambda: len(home.get_status()["borrowed"]) == len(lenders), "a lease at each lender")
    # Each key is repeated, so that the pipeline reaches the lenders in different batches.
    keys = [key for key in store_items(home, 7000, 1000)[:5000:200] for _ in range(500)]
    reload_trading(home, read_timeout="50ms")
    with (closing(ObservedClock(home, "shop")) as clock, closing(TextConnection(home.get_endpoint("shop"))) as client,
          ThreadPoolExecutor(1) as sender):
        for lender in lenders:
            lender.pause()
        sender.submit(client.send_bytes, b"".join(b"md %s C1\r\n" % key.encode() for key in keys))
        replies = b""
        while replies.count(b"\n") < len(keys):
            assert clock.seconds < 0.3, "the wait is 200 ms"
            if list_readable_clients([client]):
                replies += client.socket.recv(1 << 20) or pytest.fail("the server has closed the connection")
            else:
                clock.wait_for_tick()
    assert clock.unresponsive_seconds < 0.3
    assert set(replies.split()) <= {b"EX", b"NF"}
    assert home.get_metric("lender_suspicions_total") > 0


# A loader's set waits for those of all other connections, which take 0.6 s to transfer.
@pytest.mark.parametrize("retrieval, max_wait_seconds", [(b"mg absent q\r\n", 0.4), (b"", 2)],
                         ids=["readers", "loaders"])
def test_sets_on_a_full_link_wait_within_the_bound(fleet, retrieval, max_wait_seconds):
    home = fleet.add_server("home", make_tenant("shop", "64MiB"), trading={"max_bandwidth": "10MiB/s"})
    fleet.add_server("lender", make_tenant("archive", "512MiB", floor="8MiB"))
    fleet.start()
    home.post_reservation("shop", "320MiB", "1h")
    wait_until(lambda: home.get_tenant_status("shop")["remote_pages"] >= 200, "remote pages")
    value = make_incompressible_value("value", 100_000)
    keys = (b"item:%d" % index for index in itertools.count())
    with ExitStack() as stack:
        clock = stack.enter_context(closing(ObservedClock(home, "shop")))
        clients = [stack.enter_context(closing(TextConnection(home.get_endpoint("shop")))) for _ in range(64)]
        next_send_times = dict.fromkeys(clients, 0.0)
        start_seconds = {}  # Of the unanswered sets, by client.
        end_time = time.monotonic() + 6
        reply_seconds = clock.seconds
        while (is_sending := time.monotonic() < end_time) or start_seconds:
            for client in clients:
                if is_sending and client not in start_seconds and time.monotonic() >= next_send_times[client]:
                    next_send_times[client] = time.monotonic() + 0.2
                    start_seconds[client] = clock.seconds
                    client.send_bytes(retrieval + format_store(next(keys), value))
            clock.wait_for_tick()
            for client in list_readable_clients(clients):
                assert client.read_line() == b"STORED"
                del start_seconds[client]
                reply_seconds = clock.seconds
            assert all(clock.seconds - seconds < max_wait_seconds for seconds in start_seconds.values())
            assert all(clock.seconds - max(seconds, reply_seconds) < 0.4 for seconds in start_seconds.values()), (
                "the wait for any slot is 200 ms")
    assert clock.unresponsive_seconds < 0.4


def test_concurrent_appends_to_a_large_borrowed_value_make_progress(fleet):
    home = fleet.add_server("home", make_tenant("shop", "32MiB", max_value_size="16MiB"),
                            trading={"injected_latency": "2ms"})
    lender = fleet.add_server("lender", make_tenant("archive", "256MiB", floor="16MiB"))
    fleet.start()
    home.run_command("reserve", "shop", "160MiB", "--for", "1h", "--wait")
    with ExitStack() as stack:
        # A livelock outlasts the connections, so the teardown must not depend on a clean exit.
        stack.callback(lender.kill)
        stack.callback(home.kill)
        clock = stack.enter_context(closing(ObservedClock(home, "shop")))
        clients = [stack.enter_context(closing(TextConnection(home.get_endpoint("shop")))) for _ in range(300)]
        value = make_incompressible_value("large", 5000 * 1024)
        wait_until(lambda: store_borrowed_value(clients[0], value), "a borrowed value")
        home.pause()  # Otherwise the first append can finish before the others arrive.
        for client in clients:
            client.send_bytes(APPEND_REQUEST)
        home.send_signal(signal.SIGCONT)
        while len(answered_clients := list_readable_clients(clients)) < 10:
            assert clock.seconds < 5, f"only {len(answered_clients)} appends have been answered"
            clock.wait_for_tick()
        assert clock.seconds + clock.unresponsive_seconds < 5
        replies = {client.read_line() for client in answered_clients}
        # An append to a value at a suspect lender may invalidate it.
        assert replies == {b"STORED"} or (
            replies <= {b"STORED", b"NOT_STORED"} and home.get_metric("lender_suspicions_total") > 0)
