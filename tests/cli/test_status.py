"""`memtide status` and `memtide top`."""

import json
import os
import pty
import signal
import termios

import pytest

from support.fleet import make_tenant
from support.processes import MEMTIDE, run_memtide, start_process, wait_until


@pytest.fixture
def servers(fleet):
    for name in "abc":
        fleet.add_server(f"server-{name}", make_tenant(f"tenant-{name}", "16MiB", floor="6MiB"))
    fleet.start()
    return fleet.servers


def find_row(output, first_cell):
    return next(" ".join(line.split()) for line in output.splitlines() if line.startswith(first_cell + " "))


def test_any_server_shows_the_whole_fleet(servers):
    for server in servers:
        output = server.run_command("status").stdout
        assert "3 servers, 0 unreachable, 3 tenants" in output
        assert find_row(output, "tenant-c").startswith("tenant-c server-c 16 MiB 6 MiB 16 MiB - -")
    assert "tenant-a" not in servers[0].run_command("status", "--filter", "tenant-b").stdout


def test_shows_the_recent_hit_ratio(servers):
    client = servers[1].connect("tenant-b")
    client.set("present", b"1")

    def is_ratio_shown():
        client.get_many(["present", "absent-1", "absent-2", "absent-3"])
        return " 25.0% " in find_row(servers[0].run_command("status").stdout, "tenant-b")

    wait_until(is_ratio_shown)


def test_shows_who_lends_and_who_borrows(remote_tenant):
    home, lender = json.loads(remote_tenant.lender.run_command("status", "--json").stdout)["servers"]
    assert home["tenants"][0]["borrowed_pages"] == lender["tenants"][0]["lent_pages"] >= 24
    assert [(lease["node"], lease["tenant"]) for lease in lender["lent"]] == [("shop-home", "shop")]


def test_names_a_server_that_does_not_answer(fleet):
    entry = fleet.add_server("entry", make_tenant("shop", "8MiB"))
    fleet.add_server("hidden", make_tenant("shop", "8MiB"), node={"admin_advertise": fleet.reserve_address()})
    fleet.add_server("mistaken", make_tenant("shop", "8MiB"), node={"admin_advertise": entry.admin_address})
    fleet.start()
    output = entry.run_command("status").stdout
    assert "Connection refused" in find_row(output, "unreachable: hidden")
    assert "belongs to server entry" in find_row(output, "unreachable: mistaken")
    assert "incomplete" in entry.run_command("audit", expected_code=2).stdout


@pytest.mark.parametrize("command", ["status", "top", "audit", "recall"])
def test_an_unresponsive_entry_server_exits_with_2(servers, command):
    servers[0].send_signal(signal.SIGSTOP)
    result = run_memtide(command, "--admin", servers[0].admin_address, "--timeout", "100ms", expected_code=2)
    assert f"{servers[0].admin_address}: no response within 100 ms" in result.stderr


def test_top_prints_a_json_line_for_each_update(servers):
    lines = servers[0].run_command("top", "--json", "-n", 3, "--interval", "10ms").stdout.splitlines()
    assert [len(json.loads(line)["servers"]) for line in lines] == [3, 3, 3]


def test_top_takes_keys_and_restores_the_terminal(servers):
    controller, terminal = pty.openpty()
    settings = termios.tcgetattr(terminal)

    def read_until(expected):
        output = b""
        while expected not in output:
            output += os.read(controller, 4096)
        return output

    with start_process(MEMTIDE, "top", "--config", servers[0].config_path, "--timeout", "60s",
                       stdin=terminal, stdout=terminal) as top:
        assert b"tenant-c" in read_until(b"Sorted by misses")
        os.write(controller, b"l")
        read_until(b"Sorted by lent")
        os.write(controller, b"q")
        read_until(b"\x1b[?1049l")
    assert top.returncode == 0 and termios.tcgetattr(terminal) == settings
    os.close(controller)
    os.close(terminal)
