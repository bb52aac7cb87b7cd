"""The metrics of each tenant's time, CPU and network bytes, and the largest wait in `memtide status`."""

import json
import os
import re
import signal
import time

from faults.slow_lender import pause_repeatedly
from support.fleet import make_tenant
from support.processes import wait_until
from support.text_connection import TextConnection, format_store


def get_tenant_metric(server, name, tenant="shop", **labels):
    label_text = "".join(f',{label}="{value}"' for label, value in labels.items())
    return server.get_metric(f'tenant_{name}{{tenant="{tenant}"{label_text}}}')


def get_state_seconds(server, state, tenant="shop"):
    return get_tenant_metric(server, "request_state_seconds_total", tenant, state=state)


def wait_for_largest_wait(server, state, send_requests=lambda: None):
    def is_shown():
        send_requests()
        return re.search(rf"(?m)^shop .* {state} \d+% ", server.run_command("status").stdout)

    wait_until(is_shown, f"the wait {state} in the status")


def test_a_client_that_does_not_read_is_the_largest_wait_of_its_tenant_only(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"), make_tenant("other", "8MiB"))
    fleet.start()
    idle_connection = TextConnection(server.get_endpoint("other"))
    connection = TextConnection(server.get_endpoint("shop"))
    assert connection.send_request(format_store(b"key", os.urandom(100_000))) == b"STORED"
    connection.send_bytes(b"get key\r\n" * 1000)
    wait_for_largest_wait(server, "client_socket")
    other, shop = json.loads(server.run_command("status", "--json").stdout)["tenants"]
    assert shop["largest_wait"]["state"] == "client_socket"
    assert 0 < shop["request_seconds_per_second_by_state"]["client_socket"] < 2
    assert other["largest_wait"] is None and other["request_seconds_per_second_by_state"] == {}

    connection.close()
    idle_connection.close()
    wait_until(lambda: server.get_metric("tenant_connections", "shop") == 0, "the close")
    assert get_state_seconds(server, "client_socket") == get_state_seconds(server, "client_socket")


def test_a_slow_lender_shows_as_remote_reads_and_peer_bytes(remote_tenant):
    server = remote_tenant.server
    items = remote_tenant.store_remote_items()
    keys = [key.encode() for key in items][::5]
    client = TextConnection(remote_tenant.endpoint)
    with pause_repeatedly(remote_tenant.lender, pause_seconds=0.1, run_seconds=0.01):
        wait_for_largest_wait(server, "remote_read", lambda: [client.peek_values(keys) for _ in range(10)])
    assert any([client.get_value(key) for key in keys])  # Only these count as hits.
    value_bytes = min(map(len, items.values()))
    remote_hit_count = remote_tenant.get_remote_hit_count()
    received_bytes = get_tenant_metric(server, "network_bytes_total", link="peer", direction="received")
    assert received_bytes >= value_bytes * remote_hit_count > 0
    written_bytes = remote_tenant.lender.get_metric("page_server_written_bytes_total")
    assert get_tenant_metric(server, "network_bytes_total", link="peer", direction="sent") >= written_bytes > 0
    assert get_tenant_metric(server, "cpu_seconds_total", thread="maintenance") > 0


def test_cpu_time_and_client_bytes_go_to_the_tenant_that_causes_them(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"), make_tenant("other", "8MiB"),
                              node={"worker_threads": 1})
    fleet.start()
    connection = TextConnection(server.get_endpoint("shop"))
    request = b"get " + b" ".join(b"key%d" % index for index in range(5000)) + b"\r\n"
    request_count = 0
    while (cpu_seconds := get_tenant_metric(server, "cpu_seconds_total", thread="worker")) < 0.05:
        for _ in range(20):
            assert connection.send_request(request) == b"END"
            request_count += 1
    assert cpu_seconds < server.get_metric("process_cpu_seconds_total")
    assert get_tenant_metric(server, "cpu_seconds_total", "other", thread="worker") == 0
    assert get_state_seconds(server, "executing") > 0 == get_state_seconds(server, "executing", "other")
    expected_bytes = [request_count * len(request), request_count * len(b"END\r\n")]
    wait_until(lambda: expected_bytes == [
        get_tenant_metric(server, "network_bytes_total", link="client", direction=direction)
        for direction in ("received", "sent")], "the client's byte counts")


def test_the_time_in_the_socket_of_a_paused_server_counts(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    connection = TextConnection(server.get_endpoint("shop"))
    assert connection.send_request(b"mn\r\n") == b"MN"
    wait_until(lambda: get_state_seconds(server, "executing") == get_state_seconds(server, "executing"), "idleness")
    server.pause()
    connection.send_bytes(b"mg key\r\n")
    time.sleep(0.3)
    server.send_signal(signal.SIGCONT)
    assert connection.read_line() == b"EN"
    assert get_tenant_metric(server, "request_duration_seconds_sum", tier="local") >= 0.25
    assert get_state_seconds(server, "worker_queue") >= 0.25


def test_requests_behind_a_wait_are_not_dated_by_a_later_request(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    connection = TextConnection(server.get_endpoint("shop"))
    value = os.urandom(500_000)
    assert connection.send_request(format_store(b"key", value)) == b"STORED"
    connection.send_bytes(b"mg key v\r\n" * 40)
    wait_until(lambda: get_state_seconds(server, "client_socket") > 0.3, "a full socket")
    connection.send_bytes(b"mn\r\n" * 1000)
    wait_seconds = get_state_seconds(server, "client_socket")
    wait_until(lambda: get_state_seconds(server, "client_socket") > wait_seconds + 1, "another second")
    connection.send_bytes(b"mn\r\n")
    for _ in range(40):
        assert connection.read_line() == b"VA 500000" and connection.read_value(len(value)) == value
    assert [connection.read_line() for _ in range(1001)] == [b"MN"] * 1001
    assert get_tenant_metric(server, "request_duration_seconds_sum", tier="local") >= 1000 * 0.5
