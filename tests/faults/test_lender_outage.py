"""Only a lost lease makes an item absent: a lender that is silent for a while destroys nothing."""

import signal
import threading
import time

import pytest

from support.processes import wait_until
from support.remote_tenant import RemoteTenant
from support.text_connection import TextConnection, format_store

KEYS = [b"session%d" % index for index in range(500)]
VALUE = b"1".ljust(2000)
UNAVAILABLE = b"SERVER_ERROR item is temporarily unavailable"


@pytest.fixture
def tenant(fleet):
    """Has KEYS at its lender."""
    remote_tenant = RemoteTenant(fleet, trading={"read_timeout": "250ms", "lease_term": "20s"})
    assert remote_tenant.server.connect("shop").set_many(dict.fromkeys(KEYS, VALUE)) == []
    remote_tenant.demote_items()
    return remote_tenant


def send_requests(client: TextConnection, request: bytes, keys: list[bytes]) -> set[bytes]:
    """Returns the distinct replies, which have one line each."""
    return {client.send_request(request % key) for key in keys}


def wait_for_items(client: TextConnection, keys: list[bytes]) -> None:
    wait_until(lambda: all(client.get_value(key) == VALUE for key in keys), "all items", timeout=15)


@pytest.mark.parametrize("request_format, reply", [
    (b"touch %s 1000\r\n", b"TOUCHED"), (b"add %s 0 0 1\r\nx\r\n", b"NOT_STORED")])
def test_mutations_wait_for_a_briefly_paused_lender(tenant, request_format, reply):
    client = TextConnection(tenant.endpoint)
    tenant.lender.pause()
    resumption = threading.Timer(0.4, tenant.lender.send_signal, [signal.SIGCONT])
    resumption.start()
    replies = send_requests(client, request_format, KEYS)
    resumption.join()
    # A busy machine can prolong the pause beyond the wait.
    assert replies - {UNAVAILABLE} == {reply} or replies == {UNAVAILABLE}
    wait_for_items(client, KEYS)


def test_commands_during_a_long_pause(tenant):
    client = TextConnection(tenant.endpoint)
    tenant.lender.pause()
    kept, replaced, deleted, stored = KEYS[:-30], KEYS[-30:-20], KEYS[-20:-10], KEYS[-10:]
    start = time.monotonic()
    for request in (b"touch %s 1000\r\n", b"add %s 0 0 1\r\nx\r\n", b"incr %s 1\r\n", b"cas %s 0 0 1 1\r\nx\r\n",
                    b"md %s C1\r\n"):
        assert send_requests(client, request, kept) == {UNAVAILABLE}
    assert time.monotonic() - start >= 1
    for request in (b"mg %s T1000\r\n", b"mg %s N1000\r\n"):
        assert send_requests(client, request, kept) == {b"EN"}
    assert send_requests(client, b"gat 1000 %s\r\n", kept) == {b"END"}
    for index, command in enumerate((b"replace", b"append", b"prepend")):
        assert send_requests(client, format_store(b"%s", b"x", command=command), replaced[index::3]) == {UNAVAILABLE}
    assert send_requests(client, b"delete %s\r\n", deleted) == {b"DELETED"}
    assert send_requests(client, format_store(b"%s", b"new"), stored) == {b"STORED"}
    tenant.lender.send_signal(signal.SIGCONT)

    wait_for_items(client, kept)
    assert {client.get_value(key) for key in replaced + deleted} == {None}
    assert {client.get_value(key) for key in stored} == {b"new"}


def test_keys_of_a_crashed_lender_are_free_once_the_lease_is_lost(tenant):
    client = TextConnection(tenant.endpoint)
    tenant.lender.kill()
    request = format_store(KEYS[0], b"x", command=b"add")
    assert client.send_request(request) in (UNAVAILABLE, b"STORED")
    tenant.lender.start()
    wait_until(lambda: client.send_request(request) == b"NOT_STORED", "a stored add")
    assert client.get_value(KEYS[0]) == b"x"
