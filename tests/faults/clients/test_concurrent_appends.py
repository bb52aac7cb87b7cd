"""Appends to one large value take turns, and a client that stalls or closes does not hold up the others."""

import signal
import socket
from contextlib import ExitStack, closing

from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until
from support.text_connection import TextConnection, format_store
from support.values import make_incompressible_value

SUFFIX = b"0123456789"
APPEND_REQUEST = format_store(b"large", SUFFIX, command=b"append")


def store_borrowed_value(client, value):
    """Returns false if the value has been evicted, as it can be while the lender lags."""
    assert client.send_request(format_store(b"large", value)) == b"STORED"
    filler = make_incompressible_value("filler", 10_000)
    for index in range(6000):
        assert client.send_request(format_store(b"item:%d" % index, filler)) == b"STORED"
    return client.send_request(b"touch large 0\r\n") == b"TOUCHED"


def test_concurrent_appends_to_a_large_borrowed_value_are_all_stored(fleet):
    home = fleet.add_server("home", make_tenant("shop", "32MiB", max_value_size="16MiB"),
                            trading={"injected_latency": "5ms", "read_timeout": "10s"})
    fleet.add_server("lender", make_tenant("archive", "256MiB", floor="16MiB"))
    fleet.start()
    home.run_command("reserve", "shop", "160MiB", "--for", "1h", "--wait")
    with ExitStack() as stack:
        clients = [stack.enter_context(closing(TextConnection(home.get_endpoint("shop"))))
                   for _ in range(10 if is_sanitizer_build() else 300)]
        value = make_incompressible_value("large", 5000 * 1024)
        wait_until(lambda: store_borrowed_value(clients[0], value), "a borrowed value")
        home.pause()  # Otherwise the first append can finish before the others arrive.
        for client in clients:
            client.send_bytes(APPEND_REQUEST)
        home.send_signal(signal.SIGCONT)
        assert [client.read_line() for client in clients] == [b"STORED"] * len(clients)
        assert clients[0].get_value(b"large") == value + SUFFIX * len(clients)


def test_appends_pass_clients_that_do_not_read_or_have_closed(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB", compression="off"), node={"worker_threads": 4})
    fleet.start()
    with ExitStack() as stack:
        client, *others = [stack.enter_context(closing(TextConnection(server.get_endpoint("shop")))) for _ in range(21)]
        assert client.send_request(format_store(b"large", bytes(900_000))) == b"STORED"
        assert client.send_request(format_store(b"small", bytes(2000))) == b"STORED"
        for other in others:  # The replies to the gets fill its socket while an append is pending.
            other.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            other.send_bytes((b"get small\r\n" * 30 + APPEND_REQUEST) * 20)
        for other in others[:10]:
            other.close()
        for _ in range(30):
            assert client.send_request(APPEND_REQUEST) == b"STORED"
        for other in others[10:]:
            other.close()
        wait_until(lambda: client.get_statistic("curr_connections") == 1, "the end of the closed connections")
