"""Commands exit with 0 only if they have done what was asked, on the server that was meant."""

import http.server
import json
import subprocess
import threading

import pytest

from support.fleet import make_tenant
from support.processes import MEMTIDE, run_memtide, wait_until


@pytest.fixture
def server(fleet):
    server = fleet.add_server("own", make_tenant("shop", "8MiB"))
    fleet.start()
    return server


def test_a_command_refuses_a_server_that_its_config_does_not_name(fleet, server):
    path = fleet.directory / "other.toml"
    path.write_text(server.config_path.read_text().replace('"own"', '"other"'))
    for command in (["drain"], ["recall"], ["reload"], ["reload", "--dry-run"]):
        assert 'configures server "other"' in run_memtide(*command, "--config", path, expected_code=2).stderr
    assert not server.get_status()["draining"]
    run_memtide("drain", "--config", path, "--node", "own")
    assert server.get_status()["draining"]
    run_memtide("drain", "--undo", "--config", path, "--admin", server.admin_address)
    assert not server.get_status()["draining"]


def test_reload_does_not_approve_a_file_that_the_server_does_not_read(fleet, server):
    path = fleet.directory / "candidate.toml"
    path.write_text(server.config_path.read_text())
    run_memtide("reload", "--dry-run", "--config", path)
    path.write_text(path.read_text().replace("8MiB", "16MiB"))
    assert "differs from" in run_memtide("reload", "--dry-run", "--config", path, expected_code=2).stderr


def test_the_server_rejects_a_new_name_in_its_own_file(server):
    server.config["node"]["name"] = "other"
    server.write_config()
    server.run_command("reload", expected_code=1)
    assert server.get_status()["last_reload_failed"]


def test_unwritable_output_is_an_error(server):
    for command in (["report", "--csv"], ["status", "--json"], ["audit", "--json"], ["top"]):
        with open("/dev/full", "w") as output:
            result = subprocess.run([MEMTIDE, *command, "--admin", server.admin_address, "--timeout", "60s"],
                                    stdout=output, stderr=subprocess.PIPE, text=True, timeout=120)
        assert result.returncode == 2 and "No space left on device" in result.stderr, command


def test_reload_names_the_remedy_for_a_release_without_that_command(server):
    class FirstReleaseHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(server.get_json(self.path)).encode())

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_error(405)

    with http.server.HTTPServer(("127.0.0.1", 0), FirstReleaseHandler) as mock:
        threading.Thread(target=mock.serve_forever).start()
        try:
            result = run_memtide("reload", "--admin", f"127.0.0.1:{mock.server_port}", expected_code=1)
        finally:
            mock.shutdown()
    assert "SIGHUP" in result.stderr


@pytest.mark.parametrize("version, has_notice", [("0.3.0", True), ("0.4.0", False)])
def test_drain_gives_a_notice_only_to_a_release_that_requires_one(server, version, has_notice):
    commands = []

    class EarlierReleaseHandler(http.server.BaseHTTPRequestHandler):
        def send_document(self, document):
            self.send_response(200)
            self.end_headers()
            self.wfile.write(json.dumps(document).encode())

        def do_GET(self):
            self.send_document(server.get_json(self.path) | {"version": version})

        def do_POST(self):
            commands.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_document({"draining": True})

    with http.server.HTTPServer(("127.0.0.1", 0), EarlierReleaseHandler) as mock:
        threading.Thread(target=mock.serve_forever).start()
        try:
            run_memtide("drain", "--no-wait", "--admin", f"127.0.0.1:{mock.server_port}")
        finally:
            mock.shutdown()
    assert ["notice" in arguments for arguments in commands] == [has_notice]


def test_the_program_has_the_version_of_its_release(server):
    assert run_memtide("--version").stdout == "memtide 0.5.0\n" and server.get_status()["version"] == "0.5.0"


@pytest.mark.parametrize("larger_count, verb, unrelated_code", [(8, "has", 0), (48, "may have", 2)])
def test_reserve_notices_a_stopped_shard_beside_many_larger_tenants(fleet, larger_count, verb, unrelated_code):
    node = {"page_size": "64KiB"}
    running = fleet.add_server("a", make_tenant("sale", "1MiB"), make_tenant("unrelated", "1MiB"), node=node)
    larger_tenants = [make_tenant(f"search-suggestions-{index}", "2MiB") for index in range(larger_count)]
    stopped = fleet.add_server("b", *larger_tenants, make_tenant("sale", "1MiB"), node=node)
    fleet.start()
    wait_until(lambda: {member["tenant_count"] for member in running.get_json("/v1/members")["members"]}
               == {2, larger_count + 1})
    stopped.stop()
    for arguments in (["2MiB", "--for", "1h"], ["0"]):
        assert f'"b" {verb} a shard' in running.run_command("reserve", "sale", *arguments, expected_code=2).stderr
    running.run_command("reserve", "unrelated", "0", expected_code=unrelated_code)
