"""A lender that is silent causes no error, and destroys only the items whose update cannot wait."""

import signal
import socket
import threading
import time

import pytest

from support.fleet import split_address
from support.namespace import drop_packets
from support.processes import wait_until
from support.remote_tenant import RemoteTenant
from support.text_connection import TextConnection, format_store

KEYS = [b"session%d" % index for index in range(500)]
VALUE = b"1".ljust(2000)


@pytest.fixture
def tenant(fleet):
    """Has KEYS at its lender."""
    remote_tenant = RemoteTenant(fleet, trading={"read_timeout": "250ms", "lease_term": "20s"}, compression="off")
    assert remote_tenant.server.connect("shop").set_many(dict.fromkeys(KEYS, VALUE)) == []
    remote_tenant.demote_items()
    return remote_tenant


def send_requests(client: TextConnection, request: bytes, keys: list[bytes]) -> set[bytes]:
    """Returns the distinct replies, which have one line each."""
    return {client.send_request(request % key) for key in keys}


def wait_for_items(client: TextConnection, keys: list[bytes]) -> None:
    wait_until(lambda: all(client.get_value(key) == VALUE for key in keys), "all items", timeout=15)


def test_mutations_wait_for_a_briefly_paused_lender(tenant):
    """Each pause outlasts the read timeout, and together they outlast the wait."""
    tenant.server.config["trading"]["read_timeout"] = "50ms"
    tenant.server.reload()
    wait_until(lambda: "config_reloaded" in tenant.server.read_log())
    client = TextConnection(tenant.endpoint)
    for key in KEYS[::100]:
        tenant.lender.pause()
        resumption = threading.Timer(0.08, tenant.lender.send_signal, [signal.SIGCONT])
        resumption.start()
        start = time.monotonic()
        reply = client.send_request(b"incr %s 1\r\n" % key)
        seconds = time.monotonic() - start
        resumption.join()
        if reply != b"2":  # A busy machine can prolong a pause beyond the wait.
            assert reply == b"NOT_FOUND" and seconds >= 0.19
            break


def test_commands_during_a_long_pause(tenant):
    client = TextConnection(tenant.endpoint)
    tenant.lender.pause()
    kept, invalidated, stored = KEYS[:-60], KEYS[-60:-10], KEYS[-10:]
    start = time.monotonic()
    for request, reply in [(b"add %s 0 0 1\r\nx\r\n", b"NOT_STORED"), (b"cas %s 0 0 1 1\r\nx\r\n", b"EXISTS"),
                           (b"md %s C1\r\n", b"EX"), (b"gat 1000 %s\r\n", b"END"), (b"mg %s v T2000\r\n", b"EN"),
                           (b"mg %s T3000\r\n", b"HD"), (b"touch %s 100000\r\n", b"TOUCHED")]:
        assert send_requests(client, request, kept) == {reply}
    assert time.monotonic() - start >= 0.2
    requests = [(format_store(b"%s", b"x", command=command), b"NOT_STORED") for command in (b"append", b"prepend")]
    for index, (request, reply) in enumerate([*requests, (b"incr %s 1\r\n", b"NOT_FOUND"), (b"md %s I\r\n", b"HD"),
                                              (b"delete %s\r\n", b"DELETED")]):
        assert send_requests(client, request, invalidated[index::5]) == {reply}
    for index, command in enumerate((b"set", b"replace")):
        assert send_requests(client, format_store(b"%s", b"new", command=command), stored[index::2]) == {b"STORED"}
    tenant.lender.send_signal(signal.SIGCONT)

    wait_for_items(client, kept)
    assert all(int(reply.removeprefix(b"HD t")) > 99_000 for reply in send_requests(client, b"mg %s t\r\n", kept))
    stale = invalidated[3::5]
    wait_for_items(client, stale)
    assert all(b"X" in reply.split() for reply in send_requests(client, b"mg %s\r\n", stale))
    assert {client.get_value(key) for key in invalidated if key not in stale} == {None}
    assert {client.get_value(key) for key in stored} == {b"new"}


def test_keys_of_a_crashed_lender_are_free_before_its_lease_ends(tenant):
    client = TextConnection(tenant.endpoint)
    tenant.lender.kill()
    wait_until(lambda: client.send_request(format_store(KEYS[0], b"x", command=b"add")) == b"STORED", "a stored add")
    assert tenant.server.get_metric("lost_pages_total") == 0
    assert send_requests(client, b"touch %s 1000\r\n", KEYS[1:]) == {b"NOT_FOUND"}


@pytest.mark.own_network
@pytest.mark.parametrize("protocols, verdict", [(["tcp"], "reject with tcp reset"), (["tcp", "udp"], "reject")])
def test_firewall_that_rejects_a_live_lender_is_no_crash(tenant, protocols, verdict):
    client = TextConnection(tenant.endpoint)
    port = split_address(tenant.lender.peer_address)[1]
    with drop_packets(*(f"{protocol} dport {port}" for protocol in protocols), verdict=verdict):
        for key in KEYS[::10]:
            assert client.send_request(format_store(key, b"x", command=b"add")) == b"NOT_STORED"
            assert client.send_request(b"md %s C1\r\n" % key) == b"EX"
            time.sleep(0.01)
    wait_for_items(client, KEYS)


@pytest.mark.xfail(reason="n98: a crash behind a rejecting firewall is not confirmed", raises=AssertionError,
                   strict=True)
@pytest.mark.own_network
def test_keys_are_free_after_a_crash_that_follows_a_reset(tenant):
    client = TextConnection(tenant.endpoint)
    port = split_address(tenant.server.peer_address)[1]
    # The reservation causes a grant, which resets the lender's control connection.
    with drop_packets(f"tcp dport {port}", verdict="reject with tcp reset"):
        tenant.server.run_command("reserve", "shop", "40MiB", "--for", "1h")
        time.sleep(1)
        tenant.lender.kill()
        time.sleep(1)
    assert client.get_value(KEYS[0]) is None
    time.sleep(1)
    assert client.send_request(format_store(KEYS[0], b"x", command=b"add")) == b"STORED"


def test_server_stops_while_a_mutation_waits(tenant):
    tenant.lender.pause()
    with socket.create_connection(tenant.endpoint) as connection:
        connection.sendall(b"".join(format_store(key, b"x", command=b"prepend") for key in KEYS))
        wait_until(lambda: "lender_suspect" in tenant.server.read_log(), "the suspicion")
        tenant.server.send_signal(signal.SIGTERM)
        wait_until(lambda: not tenant.server.is_running(), "the server's exit")
