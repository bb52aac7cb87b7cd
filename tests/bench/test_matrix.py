"""Runs memtide-bench over emulated links, and its regression matrix."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from support.processes import BINARY_DIRECTORY, MEMTIDE, assert_no_sanitizer_report, start_process, wait_until

WORKLOAD = """
servers = 2
page_size = "64KiB"
phase = [{{ name = "sale", duration = "{duration}" }}]
{settings}

[[tenant]]
name = "shop"
role = "surging"
size = "2MiB"
value_size = "4KiB"
values = "{values}"
rate = 500
keys = 2000
writes = 0.1

[[tenant]]
name = "archive"
size = "16MiB"
floor = "2MiB"
prefill = 0
rate = 50
keys = 50
"""
LINK = 'link = { round_trip = "10ms", jitter = "1ms", rate = "100Mbit/s" }\n'
PAUSE = 'pause = { servers = 1, share = 0.1, duration = "3ms" }\n'
MEASURE_CONNECT = """import socket, time
start = time.monotonic()
socket.create_connection(("10.0.0.2", 7400))
print(time.monotonic() - start)"""
READ_STATUS = """import http.client, sys
connection = http.client.HTTPConnection(sys.argv[1])
connection.request("GET", "/v1/status")
print(connection.getresponse().read().decode())"""


@pytest.fixture
def privileged_prefix():
    """The arguments that run a command with the privileges that a link needs."""
    prefix = [] if os.geteuid() == 0 else ["unshare", "--map-root-user"]
    command = [*prefix, "unshare", "--net", "ip", "tuntap", "add", "mode", "tun"]
    if subprocess.run(command).returncode != 0:
        pytest.skip("this machine does not allow network namespaces or TUN devices")
    return prefix


def write_workload(path, settings="", duration="1s", values="random"):
    path.parent.mkdir(exist_ok=True)
    path.write_text(WORKLOAD.format(settings=settings, duration=duration, values=values))


def start_bench(directory, *arguments, prefix=()):
    return start_process(*prefix, BINARY_DIRECTORY / "memtide-bench", *arguments, cwd=directory, text=True,
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def run_bench(directory, *arguments, prefix=(), expected_code=0):
    process = start_bench(directory, *arguments, prefix=prefix)
    output = process.communicate(timeout=300)[0]
    assert_no_sanitizer_report(output)
    assert process.returncode == expected_code, output
    return output


def read_process_file(process_id, name):
    """Returns an empty string if the process does not exist."""
    try:
        return Path(f"/proc/{process_id}/{name}").read_text(errors="replace")
    except OSError:
        return ""


def get_process_state(process_id):
    return read_process_file(process_id, "stat").rpartition(") ")[2][:1]


def find_server(config_path):
    return next((int(name) for name in os.listdir("/proc")
                 if name.isdigit() and f"\0{config_path}\0" in read_process_file(name, "cmdline")), None)


def run_python_beside(process_id, *arguments):
    """Runs a script in the network namespace of that process."""
    user_options = [] if os.geteuid() == 0 else ["--user", "--preserve-credentials"]
    return subprocess.check_output(["nsenter", "--target", str(process_id), *user_options, "--net", sys.executable,
                                    "-c", *arguments], text=True)


def test_servers_trade_over_the_link_and_die_with_the_benchmark(tmp_path, privileged_prefix):
    write_workload(tmp_path / "sale.toml", LINK + PAUSE, duration="1h")
    process = start_bench(tmp_path, "run", "sale.toml", "--systems", "fleet", "--timeout", "60s",
                          "--output-directory", tmp_path, prefix=privileged_prefix)
    try:
        assert any("database reads/s" in line for line in process.stdout)
        borrower, lender = (find_server(tmp_path / f"sale-logs/fleet/server-{index}.toml") for index in range(2))
        namespaces = {os.readlink(f"/proc/{name}/ns/net") for name in (borrower, lender, "self")}
        assert len(namespaces) == 3
        assert float(run_python_beside(borrower, MEASURE_CONNECT)) >= 0.010

        def get_remote_pages():
            return json.loads(run_python_beside(borrower, READ_STATUS, "10.3.0.2:7401"))["tenants"][0]["remote_pages"]

        wait_until(get_remote_pages, "a remote page")
        wait_until(lambda: get_process_state(lender) == "T", "a pause of the lender")
    finally:
        process.kill()
        process.wait()
    wait_until(lambda: {get_process_state(borrower), get_process_state(lender)} <= {"", "Z"}, "the servers' exit")


def test_link_names_the_missing_privilege(tmp_path):
    write_workload(tmp_path / "sale.toml", LINK)
    prefix = ["setpriv", "--bounding-set=-sys_admin", "--inh-caps=-sys_admin"] if os.geteuid() == 0 else []
    output = run_bench(tmp_path, "run", "sale.toml", prefix=prefix, expected_code=2)
    assert "cannot create a network namespace: Operation not permitted" in output
    assert "unshare --map-root-user" in output


def test_matrix_runs_the_builds_of_the_selected_rows_alternately(tmp_path, privileged_prefix):
    write_workload(tmp_path / "rows/linked.toml", LINK + PAUSE, values="json")
    write_workload(tmp_path / "rows/unselected.toml")
    output = run_bench(tmp_path, "matrix", "rows", "--rows", "linked", "--repeats", 2, "--build", f"old={MEMTIDE}",
                       "--build", f"new={BINARY_DIRECTORY}", prefix=privileged_prefix)
    assert [line for line in output.splitlines() if line.endswith(": done")] == [
        f"linked, {name}, repeat {repeat}: done" for repeat in (1, 2) for name in ("old", "new")]
    (row,) = json.loads((tmp_path / "bench-results/matrix.json").read_text())
    assert [system["name"] for system in row["systems"]] == ["old", "new", "off", "static"]
    for system in row["systems"]:
        assert [run["wrong_values"] for run in system["runs"]] == [0, 0]
        assert min(system["median"][key] for key in ("database_reads", "p99_ms", "cpu_seconds", "resident_mib")) > 0
    for system in row["systems"][:2]:
        assert [run["audit"] for run in system["runs"]] == ["exact", "exact"]
        assert system["median"]["peer_mib"] > 0


def test_matrix_keeps_the_other_results_when_a_build_cannot_start(tmp_path):
    write_workload(tmp_path / "rows/sale.toml")
    output = run_bench(tmp_path, "matrix", "rows", "--build", "broken=/bin/false", "--build", f"new={MEMTIDE}",
                       "--references", "none", expected_code=2)
    assert "Runs that did not complete:\n  sale: broken: fleet: server server-" in output
    (row,) = json.loads((tmp_path / "bench-results/matrix.json").read_text())
    assert [len(system["runs"]) for system in row["systems"]] == [0, 1]


@pytest.mark.parametrize("arguments, expected", [
    (["missing"], "cannot read rows from missing: No such file"),
    (["rows", "--rows", "sael"], 'unknown row "sael": expected one of: sale'),
    (["rows", "--build", "build/bin"], "--build build/bin: expected NAME=PATH"),
    (["rows", "--build", "old=missing"], "cannot execute missing: No such file"),
    (["rows", "--build", f"off={MEMTIDE}"], "off is the name of a system"),
    (["rows", "--build", f"old={MEMTIDE}", "--build", f"old={MEMTIDE}"], "two builds are named old")])
def test_matrix_refuses_invalid_arguments(tmp_path, arguments, expected):
    write_workload(tmp_path / "rows/sale.toml")
    assert expected in run_bench(tmp_path, "matrix", *arguments, expected_code=2)
