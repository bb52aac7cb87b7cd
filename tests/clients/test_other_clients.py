"""php-memcached, Dalli, twemproxy and memccapable against real servers."""

import json
import subprocess
from pathlib import Path

import pytest
from pymemcache.client.base import Client

from support.fleet import make_tenant
from support.remote_tenant import RemoteTenant
from support.twemproxy import run_twemproxy

SCRIPT_DIRECTORY = Path(__file__).parent


def run_program(*arguments):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def run_dalli(*arguments):
    return json.loads(run_program("ruby", SCRIPT_DIRECTORY / "dalli_client.rb", *arguments))


@pytest.mark.parametrize("protocol", ["text", "binary"])
def test_php_memcached_and_its_session_handler(remote_tenant, protocol):
    def run_phase(phase):
        script = SCRIPT_DIRECTORY / "php_client.php"
        return json.loads(run_program("php", script, phase, protocol, *remote_tenant.endpoint))

    assert run_phase("write") == {"is_stored": True}
    remote_tenant.demote_items()
    assert run_phase("read") == {
        "session": {"cart": {"book": 2}}, "has_all_items": True, "counter": 42, "cas": [True, False],
        "add": False, "touch": True, "delete": [True, False]}
    assert remote_tenant.get_remote_hit_count() >= 180


def test_dalli(remote_tenant):
    address = "%s:%d" % remote_tenant.endpoint
    assert run_dalli("write", address) == {"counter": 41}
    remote_tenant.demote_items()
    assert run_dalli("read", address) == {
        "has_all_items": True, "counter": 42, "cas": 7, "add": False, "fetch": "computed", "gat": {"index": 2},
        "delete": [True, None]}
    assert remote_tenant.get_remote_hit_count() >= 180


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


def test_twemproxy_with_two_shards(fleet):
    shards = [RemoteTenant(fleet, name) for name in ("east", "west")]
    with run_twemproxy(fleet, {shard.name: shard.endpoint for shard in shards}) as endpoint:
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
def test_memccapable(remote_tenant, protocol_option):
    host, port = remote_tenant.endpoint
    assert "All tests passed" in run_program("memccapable", protocol_option, "-h", host, "-p", port, "-t", 60)
