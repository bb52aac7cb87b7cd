"""Connections follow the load of the worker threads."""

import time

from support.fleet import make_tenant
from support.processes import wait_until
from support.text_connection import TextConnection, format_store


def test_connections_of_a_light_load_move_to_fewer_workers(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"), node={"worker_threads": 4})
    fleet.start()
    connections = [TextConnection(server.get_endpoint("shop")) for _ in range(4)]
    assert connections[0].send_request(format_store(b"key", b"value")) == b"STORED"

    def have_connections_moved():
        for connection in connections * 20:
            assert connection.get_value(b"key") == b"value"
            time.sleep(0.002)
        return server.get_metric("tenant_connection_moves_total", "shop") > 0

    wait_until(have_connections_moved, "a move")
    assert server.get_metric("tenant_connections", "shop") == len(connections)
