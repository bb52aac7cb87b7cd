"""The ExecReload lines of the systemd unit."""

import shlex
import subprocess

import pytest

from support.fleet import make_tenant
from support.processes import MEMTIDE, SOURCE_DIRECTORY, wait_until


def run_unit_reload(server):
    """Runs the lines in order until one fails, as systemd does. Returns whether all have succeeded."""
    unit = (SOURCE_DIRECTORY / "packaging/memtide.service.in").read_text()
    for old, new in [("@MEMTIDE_INSTALLED_PROGRAM@", MEMTIDE), ("/etc/memtide/memtide.toml", server.config_path),
                     ("${MAINPID}", server.process.pid)]:
        unit = unit.replace(old, str(new))
    commands = [line.removeprefix("ExecReload=") for line in unit.splitlines() if line.startswith("ExecReload=")]
    return all(subprocess.run(shlex.split(command)).returncode == 0 for command in commands)


@pytest.mark.parametrize("mistake", ["sise = 1", "[[tenant"])
def test_server_records_an_invalid_file(fleet, mistake):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    server.config_path.write_text(f"{server.config_path.read_text()}\n{mistake}\n")
    assert not run_unit_reload(server)
    wait_until(lambda: server.get_metric("last_reload_failed") == 1)
    server.write_config()
    assert run_unit_reload(server)
    assert server.get_metric("last_reload_failed") == 0


def test_command_lets_the_server_reject_an_invalid_tenant(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    server.config["tenant"][0]["sise"] = 1
    server.write_config()
    assert "sise" in server.run_command("reload", expected_code=1).stderr
    assert server.get_metric("last_reload_failed") == 1


def test_server_records_a_file_with_another_admin_address(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    fleet.start()
    server.config_path.write_text(server.config_path.read_text().replace(server.admin_address, fleet.reserve_address()))
    assert not run_unit_reload(server)
    wait_until(lambda: server.get_metric("last_reload_failed") == 1)


def test_server_records_a_file_without_its_cluster_key_and_keeps_that_key(fleet):
    key_path = fleet.directory / "key"
    key_path.write_text("old" * 16)
    server = fleet.add_server("a", make_tenant("shop", "8MiB"), node={"cluster_key_file": "key"})
    fleet.start()
    key_path.write_text("new" * 16)
    assert not run_unit_reload(server)
    wait_until(lambda: server.get_metric("last_reload_failed") == 1)
    key_path.write_text("old" * 16)
    assert run_unit_reload(server)
    assert server.get_metric("last_reload_failed") == 0
