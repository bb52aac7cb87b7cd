"""The admin interface's documents, and its refusals."""

import socket

import pytest

from support.fleet import make_tenant, split_address
from support.processes import wait_until


@pytest.fixture
def server(fleet):
    fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    return fleet.servers[0]


def expand_pages(extents):
    return sorted((page, extent["epoch"]) for extent in extents
                  for page in range(extent["first_page"], extent["first_page"] + extent["page_count"]))


def test_both_sides_record_the_same_leases(remote_tenant):
    def do_records_match():
        lent = [extent for extent in remote_tenant.lender.get_ledger()["extents"] if extent["owner_tenant"] == "shop"]
        return lent and expand_pages(lent) == expand_pages(remote_tenant.server.get_ledger()["borrowed"])

    wait_until(do_records_match)
    ledger = remote_tenant.lender.get_ledger()
    assert [page for page, _ in expand_pages(ledger["extents"])] == list(range(ledger["total_pages"]))
    assert remote_tenant.server.get_ledger()["borrowed"][0]["lender_incarnation"] == ledger["incarnation"]


def test_no_document_shows_keys_or_values(server):
    client = server.connect("shop")
    client.set("private-key", b"private-value")
    client.get("private-key")
    for target in ["/v1/status", "/v1/ledger", "/v1/fleet", "/v1/trades", "/v1/tenant?name=shop", "/metrics"]:
        status, body = server.send_request(target)
        assert status == 200 and "private" not in body, target


@pytest.mark.parametrize("headers, expected_status", [
    ({}, 200),
    ({"Origin": "http://shop.example"}, 403),
    ({"Host": "rebound.example"}, 421),
    ({"Memtide-Nonce": ""}, 403),
])
def test_without_a_key_only_a_local_program_sends_commands(server, headers, expected_status):
    headers = {"Memtide-Nonce": server.get_json("/v1/nonce")["nonce"], **headers}
    assert server.send_request("/v1/drain", "POST", '{"notice": "1m"}', headers)[0] == expected_status
    assert server.get_status()["draining"] == (expected_status == 200)


@pytest.mark.parametrize("method, target, body, expected_status, cause", [
    ("GET", "/v1/recall", None, 405, "POST"),
    ("DELETE", "/v1/status", None, 405, "GET"),
    ("GET", "/v2/status", None, 404, "unknown path"),
    ("GET", "/v1/tenant?name=%zz", None, 400, "malformed"),
    ("GET", "/v1/tenant?name=other", None, 404, "unknown tenant"),
    ("GET", "/v1/trades?node=other", None, 404, "unknown server"),
    ("POST", "/v1/reserve", "[" * 16000, 400, "expected a JSON object"),
    ("POST", "/v1/reserve", '{"tenant": "shop", "size": "1G", "duration": "31d"}', 400, "30 days"),
    ("POST", "/v1/reserve", " " * 20000, 413, "exceeds"),
], ids=lambda value: str(value)[:20])
def test_an_invalid_request_gets_a_clear_error(server, method, target, body, expected_status, cause):
    headers = {"Memtide-Nonce": server.get_json("/v1/nonce")["nonce"]}
    status, text = server.send_request(target, method, body, headers)
    assert status == expected_status and cause in text
    assert server.is_healthy()


def test_idle_connections_do_not_block_health_checks(server):
    connections = [socket.create_connection(split_address(server.admin_address)) for _ in range(200)]
    assert server.is_healthy()
    assert connections[0].recv(1) == b""
    for connection in connections:
        connection.close()
