"""`memtide reserve` with a total whose split lowers one shard's earlier reservation."""

import subprocess

import pytest

from support.fleet import make_tenant
from support.processes import MEMTIDE, wait_until
from support.values import make_incompressible_value


def start_shards(fleet):
    """Shard "first" holds all 24 MiB that the donor can lend."""
    first, second = (fleet.add_server(name, make_tenant("sale", "8MiB", floor="7MiB")) for name in ("first", "second"))
    fleet.add_server("donor", make_tenant("archive", "32MiB", floor="8MiB"))
    fleet.start()
    second.run_command("reserve", "sale", "8MiB", "--for", "1h", "--wait", "--node", "second")
    first.run_command("reserve", "sale", "32MiB", "--for", "1h", "--wait", "--node", "first")
    return first, second


def test_failed_reservation_lowers_no_shard(fleet):
    first, second = start_shards(fleet)
    busy = fleet.add_server("busy", make_tenant("carts", "32MiB", floor="8MiB"))
    fleet.start()
    busy.run_command("reserve", "carts", "32MiB", "--for", "1h", "--wait")
    result = first.run_command("reserve", "sale", "52MiB", "--for", "1h", "--wait", expected_code=1)
    assert "in force again" in result.stderr
    assert [shard.get_tenant_status("sale")["reserved_pages"] for shard in (first, second)] == [32, 8]
    assert [shard.get_tenant_status("sale")["remote_pages"] for shard in (first, second)] == [24, 0]


def test_shard_gets_the_pages_that_a_lowered_one_releases(fleet):
    first, second = start_shards(fleet)
    first.run_command("reserve", "sale", "40MiB", "--for", "1h", "--wait")
    assert [shard.get_tenant_status("sale")["reserved_pages"] for shard in (first, second)] == [20, 20]


def test_shard_is_lowered_once_the_others_hold_their_shares(fleet):
    first, second = start_shards(fleet)
    fleet.add_server("spare", make_tenant("logs", "64MiB", floor="8MiB"))
    fleet.start()
    first.run_command("reserve", "sale", "52MiB", "--for", "1h", "--wait")
    assert [shard.get_tenant_status("sale")["reserved_pages"] for shard in (first, second)] == [26, 26]


@pytest.mark.xfail(reason="N171: a shard is lowered if its surplus would cover the shortfall, idle or not",
                   raises=AssertionError)
def test_failed_reservation_lowers_no_shard_whose_surplus_is_partly_in_use(fleet):
    first, _ = start_shards(fleet)
    client = first.connect("sale")
    for index in range(240):
        client.set(f"cart:{index}", make_incompressible_value(str(index), 100_000))
    result = first.run_command("reserve", "sale", "40MiB", "--for", "1h", "--wait", expected_code=None)
    assert result.returncode == 0 or "were lowered" not in result.stderr, result.stderr


@pytest.mark.xfail(reason="N190: a short reservation expires while the command waits to lower a shard",
                   raises=AssertionError, strict=True)
def test_short_reservation_gets_the_pages_that_a_lowered_shard_releases(fleet):
    first, _ = start_shards(fleet)
    result = first.run_command("reserve", "sale", "40MiB", "--for", "3s", "--wait", expected_code=None)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(reason="N191: a shard is lowered although the shard with the shortfall cannot use its pages",
                   raises=AssertionError, strict=True)
def test_failed_reservation_lowers_no_shard_of_another_zone(fleet):
    first = fleet.add_server("first", make_tenant("sale", "8MiB", floor="7MiB"))
    fleet.add_server("donor", make_tenant("archive", "32MiB", floor="8MiB"))
    second = fleet.add_server("second", make_tenant("sale", "8MiB", floor="7MiB"),
                              make_tenant("carts", "32MiB", floor="8MiB"), node={"zone": "other"})
    fleet.start()
    second.run_command("reserve", "sale", "8MiB", "--for", "1h", "--wait", "--node", "second")
    second.run_command("reserve", "carts", "32MiB", "--for", "1h", "--wait")
    first.run_command("reserve", "sale", "32MiB", "--for", "1h", "--wait", "--node", "first")
    result = first.run_command("reserve", "sale", "40MiB", "--for", "1h", "--wait", expected_code=1)
    assert "were lowered" not in result.stderr, result.stderr


@pytest.mark.xfail(reason="N190: the command changes the shards in two phases, 10 s apart", raises=AssertionError,
                   strict=True)
@pytest.mark.parametrize("action, max_reserved_pages", [("terminate", 40), ("cancel", 0)])
def test_interrupted_reservation_leaves_no_excess(fleet, action, max_reserved_pages):
    first, second = start_shards(fleet)
    arguments = [MEMTIDE, "reserve", "sale", "40MiB", "--for", "1h", "--wait", "--config", first.config_path]
    with subprocess.Popen(arguments) as command:
        wait_until(lambda: second.get_tenant_status("sale")["reserved_pages"] == 20, "the raised shard")
        if action == "terminate":
            command.terminate()
        else:
            first.run_command("reserve", "sale", "0")
    assert sum(shard.get_tenant_status("sale")["reserved_pages"] for shard in (first, second)) <= max_reserved_pages
