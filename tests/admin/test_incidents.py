"""The commands, metrics and log lines of docs/debugging.md name the cause of each incident."""

import re

import pytest

from faults.slow_lender import pause_repeatedly
from support.fleet import make_tenant
from support.processes import wait_until
from support.text_connection import TextConnection, format_store


def wait_for_status(server, pattern, send_requests):
    def is_shown():
        send_requests()
        return re.search(pattern, server.run_command("status").stdout, re.MULTILINE)

    return wait_until(is_shown, f"{pattern!r} in the status")


def test_gat_and_mg_with_a_ttl_count_as_lookups(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    connection = TextConnection(server.get_endpoint("shop"))
    connection.send_request(format_store(b"present", b"1"))

    def send_lookups():
        assert connection.send_request(b"mg present T100\r\n") == b"HD"
        assert connection.send_request(b"mg absent T100\r\n") == b"EN"
        assert connection.send_request(b"gat 100 absent other\r\n") == b"END"
        assert connection.send_request(b"touch present 100\r\n") == b"TOUCHED"

    send_lookups()
    assert [server.get_metric(f"tenant_{name}_total", "shop") for name in ("hits", "misses")] == [1, 3]
    assert [connection.get_statistic(name) for name in ("cmd_get", "cmd_touch", "memtide_misses_unknown")] == [0, 5, 3]
    wait_for_status(server, r"^shop .* 25\.0% ", send_lookups)


def test_failed_authentications_are_logged_without_secrets(fleet):
    (fleet.directory / "passwords").write_text("alice:secret\n")
    name = 'shop "a" b=1'
    server = fleet.add_server("a", make_tenant(name, "8MiB", password_file="passwords"))
    fleet.start()
    for credentials in [b"alice hunter2", b"hunter2 alice"] * 100:
        connection = TextConnection(server.get_endpoint(name))  # One connection has only eight attempts.
        assert connection.send_request(format_store(b"auth", credentials)) == b"CLIENT_ERROR authentication failure"
        connection.close()
    assert server.get_metric("tenant_authentication_failures_total", name.replace('"', r'\"')) == 200
    log = server.read_log()
    for user in ("alice", "(unknown)"):
        assert rf'event=authentication_failed tenant="shop \"a\" b=1" client=127.0.0.1 user="{user}"' in log
    assert "hunter2" not in log and log.count("authentication_failed") < 100


@pytest.mark.parametrize("cause", ["recalled", "lender_lost", "flushed"])
def test_status_names_the_cause_of_lost_items(remote_tenant, cause):
    server = remote_tenant.server
    items = remote_tenant.store_remote_items()
    client = server.connect("shop")
    if cause == "recalled":
        remote_tenant.lender.run_command("recall")
    elif cause == "lender_lost":
        remote_tenant.lender.kill()
        assert "unreachable: shop-lender" in server.run_command("status").stdout
    else:
        client.flush_all()
        assert server.get_metric("tenant_flushes_total", "shop") == 1
        assert 'event=flush_all tenant="shop" client=127.0.0.1 delay=0' in server.read_log()
    wait_for_status(server, rf"^shop .* {cause} \d+% ", lambda: client.get_many(items))

    def is_balanced():
        removals = server.get_counts_by_cause("tenant_removed_items_total", "shop")
        stored_count = server.get_metric("tenant_stored_items_total", "shop")
        return (removals[cause] > len(items) / 2
                and stored_count - sum(removals.values()) == server.get_metric("tenant_items", "shop"))

    wait_until(is_balanced, "stored less removed items to equal the item count")
    misses = server.get_counts_by_cause("tenant_misses_by_cause_total", "shop")
    assert sum(misses.values()) == server.get_metric("tenant_misses_total", "shop")
    assert TextConnection(remote_tenant.endpoint).get_statistic(f"memtide_misses_{cause}") == misses[cause]


def test_status_names_a_slow_lender(remote_tenant):
    server = remote_tenant.server
    keys = [key.encode() for key in remote_tenant.store_remote_items()]
    client = TextConnection(remote_tenant.endpoint)

    def is_slow():
        for _ in range(10):
            client.peek_values(keys[::5])
        status = server.get_status()
        return min(status["tenants"][0]["p99_seconds"] or 0, status["borrowed"][0]["read_p99_seconds"] or 0) > 0.03

    with pause_repeatedly(remote_tenant.lender, pause_seconds=0.1, run_seconds=0.01):
        wait_until(is_slow, "a high p99 of the tenant and of the lender")
        output = server.run_command("top", "-n", 1).stdout
    assert re.search(r"Lenders:  the slowest is shop-lender, with a p99 of [\d.]+ m?s for reads from shop-home", output)
    assert server.get_metric('lender_read_duration_seconds_count{lender="shop-lender"}') > 0
    assert any([client.get_value(key) for key in keys[::5]])  # Only these count as hits.
    local_count, remote_count = (
        server.get_metric(f'tenant_request_duration_seconds_count{{tenant="shop",tier="{tier}"}}')
        for tier in ("local", "remote"))
    assert local_count >= server.get_metric("tenant_sets_total", "shop")
    assert remote_count >= remote_tenant.get_remote_hit_count() > 0
