"""What a tenant's memory holds: large values, after expiry, after a resize and with much borrowed memory."""

import math

import pytest

from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until
from support.values import make_incompressible_value

MIB = 1 << 20


def start_tenant(fleet, local_mib, remote_mib, has_default_timeout=False, **tenant_keys):
    """Returns the server of the tenant "shop", once that has all of its pages."""
    tenant = make_tenant("shop", f"{local_mib}MiB", max_remote=f"{remote_mib}MiB", **tenant_keys)
    # A read timeout is a miss. This one is long enough for a sanitizer build on a busy machine.
    server = fleet.add_server("home", tenant, trading={} if has_default_timeout else {"read_timeout": "10s"})
    if remote_mib:
        fleet.add_server("lender", make_tenant("archive", f"{remote_mib + 32}MiB", floor="8MiB"))
    fleet.start()
    if remote_mib:
        server.run_command("reserve", "shop", f"{local_mib + remote_mib}MiB", "--for", "1h")
        wait_until(lambda: server.get_tenant_status("shop")["remote_pages"] == remote_mib, "remote pages")
    return server


def wait_until_held(client, value_count, value_bytes):
    """Fills misses until one pass over the keys has none. A writer that outruns the network may lose items."""
    def has_no_miss():
        miss_count = 0
        for key in map(str, range(value_count)):
            value, expected = client.get(key), make_incompressible_value(key, value_bytes)
            if value is None:
                miss_count += 1
                assert client.set(key, expected)
            elif value != expected:
                pytest.fail(f"key {key} has a wrong value")
        return miss_count == 0

    wait_until(has_no_miss, f"{value_count} values of {value_bytes} bytes", timeout=300)


@pytest.mark.parametrize("remote_mib", [0, 96])
@pytest.mark.parametrize("value_bytes", [100_000, 550_000, 3_000_000])
def test_large_values_fill_95_percent(fleet, value_bytes, remote_mib):
    server = start_tenant(fleet, 128 - remote_mib, remote_mib, max_value_size="4MiB")
    wait_until_held(server.connect("shop"), math.ceil(0.95 * 128 * MIB / value_bytes), value_bytes)


@pytest.mark.skipif(is_sanitizer_build(), reason="needs one pass in which no read times out")
@pytest.mark.parametrize("value_bytes", [100_000, 550_000, 3_000_000])
def test_large_values_fill_95_percent_with_the_default_read_timeout(fleet, value_bytes):
    server = start_tenant(fleet, 32, 96, has_default_timeout=True, max_value_size="4MiB")
    wait_until_held(server.connect("shop"), math.ceil(0.95 * 128 * MIB / value_bytes), value_bytes)


def test_unread_expired_items_are_removed(fleet):
    client = start_tenant(fleet, 64, 0).connect("shop")
    for batch in range(40):
        items = {f"{batch}:{index}": make_incompressible_value(f"{batch}:{index}", 500) for index in range(1000)}
        assert client.set_many(items, expire=2) == []
    wait_until(lambda: client.stats()[b"curr_items"] == client.stats()[b"bytes"] == 0, "an empty cache")


def test_tenant_grows_to_a_hundred_times_its_size_and_shrinks_back(fleet):
    fleet.add_server("home", make_tenant("shop", "1MiB"), node={"page_size": "16KiB"})
    fleet.start()
    server = fleet.servers[0]
    client = server.connect("shop")
    for size_mib in (100, 1):
        server.get_tenant_config("shop")["size"] = f"{size_mib}MiB"
        server.reload()
        wait_until(lambda: server.get_tenant_status("shop")["local_pages"] == size_mib * 64, f"{size_mib} MiB")
        wait_until_held(client, int(0.7 * size_mib * MIB / 20_000), 20_000)
    fleet.wait_until_exact()


def test_tenant_borrows_sixteen_times_its_size(fleet):
    server = start_tenant(fleet, 8, 128)
    wait_until_held(server.connect("shop"), int(0.9 * 136 * MIB / 20_000), 20_000)
