"""`memtide audit` against a mock server, since a real one has no violation to find."""

import http.server
import itertools
import json
import threading

import pytest

from support.processes import run_memtide

MEMBERS = {"node": "a", "incarnation": "1", "members": [], "page_bytes": 1 << 20, "tenants": [],
           "moved_shards": []}  # Also a status, and a list of shards.


def make_ledger(leaked_page_count):
    owners = [("a", "1", 0, 10 - leaked_page_count), ("b", "2", 10 - leaked_page_count, leaked_page_count)]
    extents = [{"owner_node": node, "owner_incarnation": incarnation, "owner_tenant": "shop", "epoch": 1,
                "first_page": first_page, "page_count": page_count}
               for node, incarnation, first_page, page_count in owners if page_count]
    return {"node": "a", "incarnation": "1", "total_pages": 10, "tenants": [{"name": "shop", "floor_pages": 4}],
            "extents": extents, "borrowed": []}


@pytest.fixture
def mock_server():
    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(next(server.ledgers) if self.path == "/v1/ledger" else MEMBERS).encode())

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        server.address = f"127.0.0.1:{server.server_port}"
        yield server
        server.shutdown()


def test_a_persistent_mismatch_exits_with_1(mock_server):
    mock_server.ledgers = itertools.repeat(make_ledger(2))
    result = run_memtide("audit", "--admin", mock_server.address, "--settle", "100ms", expected_code=1)
    assert "violation of promise 3 on a: pages 8-9 leaked" in result.stdout


def test_a_transient_mismatch_is_read_again(mock_server):
    mock_server.ledgers = iter([make_ledger(2), make_ledger(2), make_ledger(0)])
    assert json.loads(run_memtide("audit", "--admin", mock_server.address, "--json").stdout)["exact"]
    assert next(mock_server.ledgers, None) is None
