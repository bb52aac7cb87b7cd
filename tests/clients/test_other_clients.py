"""php-memcached, Dalli, twemproxy and memccapable against real servers."""

import json
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from pymemcache.client.base import Client

from support.fleet import make_tenant
from support.remote_tenant import RemoteTenant
from support.twemproxy import run_twemproxy

SCRIPT_DIRECTORY = Path(__file__).parent


@pytest.fixture(params=["10s", None], ids=["long_timeout", "default_timeout"])
def read_timeout(request):
    return request.param


@contextmanager
def start_tenants(fleet, read_timeout, *names):
    """With the default `read_timeout`, a failure is skipped if the machine was so slow that a lender timed out."""
    tenants = [RemoteTenant(fleet, name, trading={"read_timeout": read_timeout}) for name in names]
    try:
        yield tenants
    except AssertionError:
        metrics = ("lender_suspicions_total", "overdue_reads_total", "shed_reads_total")
        if read_timeout is None and any(tenant.server.get_metric(name) > 0 for tenant in tenants for name in metrics):
            pytest.skip("a lender has missed the default read_timeout")
        raise


def run_program(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def run_dalli(*arguments):
    return json.loads(run_program("ruby", SCRIPT_DIRECTORY / "dalli_client.rb", *arguments))


@pytest.mark.parametrize("protocol", ["text", "binary"])
def test_php_memcached_and_its_session_handler(fleet, read_timeout, protocol):
    with start_tenants(fleet, read_timeout, "shop") as [tenant]:
        def run_phase(phase):
            script = SCRIPT_DIRECTORY / "php_client.php"
            return json.loads(run_program("php", script, phase, protocol, *tenant.endpoint))

        assert run_phase("write") == {"is_stored": True}
        tenant.demote_items()
        assert run_phase("read") == {
            "session": {"cart": {"book": 2}}, "has_all_items": True, "counter": 42, "cas": [True, False],
            "add": False, "touch": True, "delete": [True, False]}
        assert tenant.get_remote_hit_count() >= 180


def test_dalli(fleet, read_timeout):
    with start_tenants(fleet, read_timeout, "shop") as [tenant]:
        address = "%s:%d" % tenant.endpoint
        assert run_dalli("write", address) == {"counter": 41}
        tenant.demote_items()
        assert run_dalli("read", address) == {
            "has_all_items": True, "counter": 42, "cas": 7, "add": False, "fetch": "computed", "gat": {"index": 2},
            "delete": [True, None]}
        assert tenant.get_remote_hit_count() >= 180


def test_dalli_authenticates_with_sasl(fleet):
    password_file = fleet.directory / "passwords"
    password_file.write_text("shop:correct horse\n")
    password_file.chmod(0o600)
    server = fleet.add_server("home", make_tenant("shop", "16MiB", password_file=str(password_file)))
    fleet.start()
    address = server.get_tenant_config("shop")["listen"]
    assert run_dalli("write", address, "shop", "correct horse") == {"counter": 41}
    with pytest.raises(AssertionError, match="Error authenticating"):
        run_dalli("write", address, "shop", "wrong")


def test_twemproxy_with_two_shards(fleet, read_timeout):
    with (start_tenants(fleet, read_timeout, "east", "west") as shards,
          run_twemproxy(fleet, {shard.name: shard.endpoint for shard in shards}) as endpoint):
        client = Client(endpoint, default_noreply=False, timeout=60)
        items = {f"item:{index}": str(index).encode() for index in range(1000)}
        assert client.set_many(items) == []
        for shard in shards:
            shard.demote_items()
        assert client.get_many([*items, "absent"]) == items
        assert client.incr("item:41", 1) == 42
        assert client.cas("item:1", b"swapped", client.gets("item:1")[1]) is True
        assert client.delete("item:2") and client.get("item:2") is None
        assert all(shard.get_remote_hit_count() >= 300 for shard in shards)


@pytest.mark.parametrize("protocol_option", ["-a", "-b"])
def test_memccapable(fleet, read_timeout, protocol_option):
    with start_tenants(fleet, read_timeout, "shop") as [tenant]:
        host, port = tenant.endpoint
        assert "All tests passed" in run_program("memccapable", protocol_option, "-h", host, "-p", port, "-t", 60)
