"""The commit point of `memtide upgrade`, its configuration, its signals, and `--fleet`."""

import http.client
import json
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.fleet import TIMEOUT_SECONDS, make_tenant
from support.processes import MEMTIDE, run_memtide, wait_until
from support.programs import install_memtide, install_script, install_wrapper, upgrade_server
from support.text_connection import TextConnection, format_store

TRADING = {"lease_term": "20s"}  # A quarter of it is the validation's timeout.


def start_servers(fleet, *names, **node):
    for name in names:
        install_memtide(fleet.add_server(name, make_tenant("carts", "16MiB"), node=node, trading=TRADING))
    fleet.start()
    return fleet.servers


def store_cart(server):
    connection = TextConnection(server.get_endpoint("carts"))
    assert connection.send_request(format_store(b"cart", b"book")) == b"STORED"
    return connection


def test_a_refusal_at_any_step_leaves_the_old_program_serving(fleet):
    [server] = start_servers(fleet, "home")
    connection = store_cart(server)
    for install_program, cause in [
            (server.program.unlink, "No such file or directory"),
            (lambda: install_script(server, "no program"), "Exec format error"),
            (lambda: install_script(server, "#!/bin/sh\necho unknown command >&2\nexit 2\n"), "unknown command"),
            (lambda: install_script(server, "#!/bin/sh\necho usage\n"), "its output is not that of"),
            (lambda: install_wrapper(server, check="os.kill(os.getpid(), signal.SIGKILL)"), "ended with signal 9"),
            (lambda: install_wrapper(server, check="damage_state(3); run_validator()"), "cannot read the"),
            (lambda: install_wrapper(server, check="os.utime(sys.argv[0], (0, 0)); run_validator()"), "has changed"),
            (lambda: install_wrapper(server, check="os.chmod(sys.argv[0], 0o644); run_validator()"), "denied"),
    ]:
        install_program()
        error = server.run_command("upgrade", expected_code=1).stderr
        assert "keeps serving" in error and cause in error
        assert connection.send_request(b"touch cart 0\r\n") == b"TOUCHED"
    install_memtide(server)
    upgrade_server(server)
    assert connection.get_value(b"cart") == b"book"
    wait_until(lambda: "path=/v1/upgrade caller=127.0.0.1 arguments=\"{}\" result=ok" in server.read_log(), "the log")


def test_a_validator_that_never_answers_ends_the_pause(fleet):
    server = fleet.add_server("home", make_tenant("carts", "16MiB"))
    install_memtide(server)
    fleet.start()
    connection = store_cart(server)
    install_wrapper(server, check="time.sleep(600)")
    assert "has not answered within" in server.run_command("upgrade", expected_code=1).stderr
    assert connection.get_value(b"cart") == b"book"


def test_a_failure_after_the_commit_starts_empty(fleet):
    [server] = start_servers(fleet, "home")
    connection = store_cart(server)
    incarnation = server.get_status()["incarnation"]
    install_wrapper(server, serve="damage_state(state)")
    assert "has started empty" in server.run_command("upgrade", expected_code=1).stderr
    server.wait_until_healthy()
    assert server.get_status()["incarnation"] != incarnation
    assert connection.is_closed()
    assert server.connect("carts").get("cart") is None
    wait_until(lambda: "upgrade_failed" in server.read_log(), "the log line")


def test_the_settings_in_force_outlast_changed_files(fleet, tmp_path):
    key_path = tmp_path / "operator.key"
    key_path.write_text("0123456789abcdef")
    [server] = start_servers(fleet, "home", operator_key_file=str(key_path))
    connection = store_cart(server)
    assert json.loads(server.run_command("drain", "--json").stdout)["own_items"] == 1
    server.run_command("reserve", "carts", "16MiB", "--for", "1h")
    assert "HTTP 403" in run_memtide("upgrade", "--admin", server.admin_address, expected_code=1).stderr
    moved_key_path = key_path.rename(tmp_path / "moved.key")
    server.config_path.write_text("[not valid")
    result = run_memtide("upgrade", "--admin", server.admin_address, "--key-file", moved_key_path, "--timeout", "3m")
    assert "stays until `memtide reload`" in result.stderr
    assert server.get_status()["draining"] and server.get_tenant_status("carts")["reserved_pages"] == 16
    moved_key_path.rename(key_path)
    server.config["tenant"][0]["size"] = "32MiB"
    server.apply_config()
    assert "warning" not in upgrade_server(server)
    assert server.get_tenant_status("carts")["size_pages"] == 32
    assert connection.get_value(b"cart") == b"book"


def test_a_reload_signal_during_the_pause_reaches_the_new_program(fleet):
    [server] = start_servers(fleet, "home")
    connection = store_cart(server)
    server.config["tenant"][0]["size"] = "32MiB"
    server.write_config()
    install_wrapper(server, check="os.kill(os.getppid(), signal.SIGHUP); run_validator()")
    upgrade_server(server)
    wait_until(lambda: server.get_tenant_status("carts")["size_pages"] == 32, "the reload")
    assert connection.get_value(b"cart") == b"book"


@pytest.mark.parametrize("step", [{"check": "os.kill(os.getppid(), signal.SIGTERM); run_validator()"},
                                  {"serve": "os.kill(os.getpid(), signal.SIGTERM)"}], ids=["before", "after"])
def test_a_stop_signal_on_either_side_of_the_commit_stops_the_server_in_order(fleet, step):
    [server] = start_servers(fleet, "home")
    install_wrapper(server, **step)
    server.expect_exit()
    server.run_command("upgrade", expected_code=None)
    server.assert_clean_exit()
    assert "starts empty" not in server.read_log()


def test_a_fleet_upgrade_stops_at_the_first_failure(fleet):
    first, second, third = start_servers(fleet, "a", "b", "c")
    connections = [store_cart(server) for server in fleet.servers]
    second.program.unlink()
    result = third.run_command("upgrade", "--fleet", expected_code=1)
    assert result.stdout.startswith("a: upgraded from") and "stopped after 1 of 3 servers" in result.stderr
    assert "upgrade_started" not in third.read_log()
    install_memtide(second)
    upgraded = json.loads(first.run_command("upgrade", "--fleet", "--json").stdout)["upgraded"]
    assert [result["node"] for result in upgraded] == ["a", "b", "c"]
    assert [connection.get_value(b"cart") for connection in connections] == [b"book"] * 3
    third.kill()
    assert "Nothing has changed" in first.run_command("upgrade", "--fleet", expected_code=2).stderr
    first.run_command("upgrade", "--node", third.name, expected_code=2)


@pytest.mark.xfail(reason="`upgrade --fleet` does not skip the servers that already run their installed program",
                   raises=AssertionError, strict=True)
def test_a_repeated_fleet_upgrade_resumes_at_the_failed_server(fleet):
    first, second = start_servers(fleet, "a", "b")
    install_memtide(first)
    second.program.unlink()

    def upgrade_fleet():
        result = first.run_command("upgrade", "--fleet", "--json", expected_code=None)
        return [upgrade["node"] for upgrade in json.loads(result.stdout)["upgraded"]]

    if (upgraded_nodes := upgrade_fleet()) != ["a"]:
        pytest.fail(f"the first run must upgrade only server a, but upgraded {upgraded_nodes}")
    install_memtide(second)
    assert upgrade_fleet() == ["b"]


@pytest.mark.xfail(reason="the new program inherits only the upgrade command's connection",
                   raises=http.client.RemoteDisconnected, strict=True)
def test_a_reload_that_is_queued_behind_an_upgrade_gets_a_response(fleet, tmp_path):
    [server] = start_servers(fleet, "home")
    install_script(server, f"""#!/bin/sh
        touch {tmp_path}/started
        while [ ! -e {tmp_path}/queued ]; do sleep 0.01; done
        exec {MEMTIDE} "$@"
        """)
    headers = {"Memtide-Nonce": server.get_json("/v1/nonce")["nonce"], "Content-Type": "application/json"}
    with ThreadPoolExecutor() as executor, closing(
            http.client.HTTPConnection(server.admin_address, timeout=TIMEOUT_SECONDS)) as connection:
        upgrade = executor.submit(upgrade_server, server)
        wait_until((tmp_path / "started").exists, "the start of the validator")
        connection.request("POST", "/v1/reload", "{}", headers)
        server.get_status()  # The server has now read the earlier request.
        (tmp_path / "queued").touch()
        upgrade.result()
        assert connection.getresponse().read()


def test_the_uptime_continues(fleet):
    [server] = start_servers(fleet, "home")
    connection = store_cart(server)
    wait_until(lambda: connection.get_statistic("uptime") >= 2, "an uptime of 2 s")
    upgrade_server(server)
    assert connection.get_statistic("uptime") >= 2


def test_neither_the_pool_nor_a_socket_replaces_a_closed_standard_descriptor(fleet):
    server = fleet.add_server("home", make_tenant("carts", "16MiB"), trading=TRADING)
    server.command_prefix = ["sh", "-c", 'exec "$@" <&- 2>&-', "sh"]
    fleet.start()
    upgrade_server(server)
    assert [os.readlink(f"/proc/{server.process.pid}/fd/{descriptor}") for descriptor in (0, 2)] == ["/dev/null"] * 2
