"""`memtide cluster`."""

import json
import signal
import subprocess
from pathlib import Path

import pytest
from pymemcache.client.base import Client

from support.fleet import split_address
from support.processes import MEMTIDE, run_memtide, start_process, wait_until


def is_process_running(pid):
    try:
        return "zombie" not in Path(f"/proc/{pid}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False


@pytest.mark.parametrize("signal_number, exit_code", [(signal.SIGINT, 0), (signal.SIGKILL, -signal.SIGKILL)])
def test_serves_until_it_exits(tmp_path, signal_number, exit_code):
    arguments = ["cluster", "--servers", 3, "--tenants", 2, "--size", "8 mb", "--directory", tmp_path, "--json"]
    with start_process(MEMTIDE, *arguments, stdout=subprocess.PIPE) as cluster:
        try:
            servers = json.loads(cluster.stdout.readline())["servers"]
            client = Client(split_address(servers[2]["tenants"][1]["listen"]), default_noreply=False)
            assert client.set("key", b"value") and client.get("key") == b"value"
            audit = json.loads(run_memtide("audit", "--admin", servers[1]["admin"], "--json").stdout)
            assert (audit["exact"], audit["server_count"], audit["total_pages"]) == (True, 3, 48)
        finally:
            cluster.send_signal(signal_number)
    assert cluster.returncode == exit_code
    wait_until(lambda: not any(is_process_running(server["pid"]) for server in servers), "the servers' exit")


def test_reports_why_a_server_cannot_start():
    assert "below the minimum" in run_memtide("cluster", "--servers", 2, "--size", "1MiB", expected_code=1).stderr


def test_refuses_a_fleet_beyond_the_memory():
    assert "lower --size" in run_memtide("cluster", "--servers", 2, "--size", "1000TiB", expected_code=2).stderr
