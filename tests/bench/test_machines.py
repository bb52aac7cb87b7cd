"""Runs `memtide-bench machine` for each server of a small fleet, and reports the results."""

import json
import os
import random
import re
import subprocess
import time

import pytest

from support.processes import BINARY_DIRECTORY, assert_no_sanitizer_report, start_process

WORKLOAD = """
servers = 3
page_size = "64KiB"
phase = [{ name = "sale", duration = "3s" }, { name = "rack_loss", duration = "3s" },
         { name = "healed", duration = "1s" }]

[[tenant]]
name = "shop"
role = "surging"
size = "2MiB"
value_size = "4KiB"
rate = 500
keys = 1000

[[tenant]]
name = "archive"
count = 2
size = "8MiB"
floor = "1MiB"
prefill = 0.01
rate = 200
keys = 20
value_size = "100B"
"""
STARTUP_SECONDS = 15


def start_bench(directory, *arguments, **popen_options):
    return start_process(BINARY_DIRECTORY / "memtide-bench", *arguments, cwd=directory, text=True,
                         stdout=subprocess.PIPE, stderr=subprocess.STDOUT, **popen_options)


def finish_bench(process, expected_code=0):
    output = process.communicate(timeout=300)[0]
    assert_no_sanitizer_report(output)
    assert process.returncode == expected_code, output
    return output


def configure_fleet(directory, mode, host_count=1):
    """Returns the hosts. They are random loopback addresses, so that the fixed ports collide with no other test."""
    hosts = ["127." + ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3)) for _ in range(host_count)]
    finish_bench(start_bench(directory, "configure", "sale.toml", "--hosts", ",".join(hosts), "--mode", mode,
                             "--first-port", 2000, "--output-directory", mode))
    return hosts


def start_machine(directory, mode, index, start_time, *arguments, **popen_options):
    return start_bench(directory, "machine", "sale.toml", "--fleet-directory", mode, "--index", index,
                       "--start-at", start_time, "--prefill-time", f"{STARTUP_SECONDS - 3}s", "--timeout", "60s",
                       *arguments, **popen_options)


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "sale.toml").write_text(WORKLOAD)
    configure_fleet(tmp_path, "fleet")
    return tmp_path


def test_report_shows_where_the_time_went(directory):
    configure_fleet(directory, "off")
    start_time = time.time() + STARTUP_SECONDS
    machines = [("fleet", 0), ("fleet", 1), ("fleet", 2), ("off", 0)]
    for process in [start_machine(directory, mode, index, start_time) for mode, index in machines]:
        finish_bench(process)
    results = directory / "bench-results"
    finish_bench(start_bench(directory, "run", "sale.toml", "--systems", "optimum"))
    report = finish_bench(start_bench(directory, "report", *results.glob("*.json"), "--output-directory", "report"))

    assert "3 of 3 machines have results; 1 surged, and 1 were paused." in report
    assert re.search(r"relative to trading off: \d\.\d+\. The limit: 0\.\d+\.", report), report
    assert re.search(r"Failed gets of running servers: 0\. Wrong values: 0 in [1-9]\d* gets\. Audit: exact\.", report)
    assert "| % executing |" in report

    def load_boundaries(index):
        return json.loads((results / f"sale-fleet-{index}.samples").read_text())["boundaries"]

    # The report finds values by name, so a renamed metric would print as 0.
    final_sample = load_boundaries(0)[-1]
    assert all(final_sample[name] > 0 for name in (
        "server", "load", "cpu.user", "running.worker", "tenant_hits_total", "tenant_misses_by_cause_total.unknown"))
    assert final_sample.keys() >= {
        "tenant_network_bytes_total.peer.sent", "tenant_network_bytes_total.peer.received", "tenant_remote_bytes",
        "tenant_remote_hits_total", "idle_bytes", "page_server_read_bytes_total", "page_server_written_bytes_total",
        "lease_requests_refused_total", "lease_requests_received_total"}
    round_trips = json.loads((results / "sale-fleet-0.samples").read_text())["round_trips"]
    assert 0 < sum(sum(phase["latencies"]["bucket_counts"]) for phase in round_trips) <= sum(
        phase["sent_count"] for phase in round_trips)

    # A get of the paused server waits for the next phase. Bucket 800 starts at 537 ms.
    paused_system = json.loads((results / "sale-fleet-2.json").read_text())["systems"][0]
    assert len(paused_system["get_latencies"][1]["cache"]["bucket_counts"]) > 800

    (results / "sale-fleet-1.samples").write_text("[]")
    assert "sale-fleet-1.samples is not a samples file" in finish_bench(
        start_bench(directory, "report", results / "sale-fleet-1.json"), 2)


def test_machine_partitions_and_upgrades(directory):
    """Scripts record the calls of nft and of `memtide upgrade`, so that the firewall is unchanged."""
    (directory / "sale.toml").write_text(
        "racks = 3" + WORKLOAD.replace('"healed"', '"upgrade"').replace('"3s"', '"500ms"'))
    hosts = configure_fleet(directory, "off", host_count=3)
    scripts = {"nft": 'echo "nft $3" >> calls; cat "$2" >> calls',
               "memtide": f'[ "$1" = upgrade ] || exec "{BINARY_DIRECTORY}/memtide" "$@"\n'
                          """echo "$@" >> calls; echo '{"pause_seconds": 0.25}'"""}
    for name, script in scripts.items():
        (directory / name).write_text(f"#!/bin/sh\n{script}\n")
        (directory / name).chmod(0o755)
    finish_bench(start_machine(directory, "off", 1, time.time() + STARTUP_SECONDS, "--partition", "--memtide",
                               directory / "memtide", env={**os.environ, "PATH": f"{directory}:{os.environ['PATH']}"}))

    check, partition, healing = (directory / "calls").read_text().split("nft ")[1:]
    assert check == "--check" + partition
    assert f'{{ "{hosts[0]}", "{hosts[2]}" }}' in partition
    assert healing.endswith(f"delete table ip memtide_bench\nupgrade --json --config off/{hosts[1]}/server-1.toml\n")
    samples = json.loads((directory / "bench-results/sale-off-1.samples").read_text())
    assert (samples["was_partitioned"], samples["was_paused"]) == (True, False)
    assert [(upgrade["pause_seconds"], upgrade["error"]) for upgrade in samples["upgrades"]] == [(0.25, "")]


def test_machine_refuses_invalid_arguments(directory):
    start_time = time.time() + 600
    assert "the workload has 3 servers" in finish_bench(start_machine(directory, "fleet", 3, start_time), 2)
    assert "--start-at has passed" in finish_bench(start_machine(directory, "fleet", 0, time.time() - 1), 2)
    assert "endpoints.json" in finish_bench(start_machine(directory, "missing", 0, start_time), 2)
    assert "the server exited with code 1" in finish_bench(start_bench(
        directory, "machine", "sale.toml", "--fleet-directory", "fleet", "--index", 0, "--start-at", start_time,
        "--memtide", "false"), 2)
    (directory / "sale.toml").write_text(WORKLOAD.replace("count = 2", 'count = 2\nservers = ["2", "1"]'))
    assert "must take the servers in turn" in finish_bench(start_machine(directory, "fleet", 0, start_time), 2)


def test_main_job_is_a_valid_workload(tmp_path):
    (tmp_path / "main_job.toml").write_text(finish_bench(start_bench(tmp_path, "main-job", 8)))
    assert "8 servers, 60 tenants" in finish_bench(start_bench(tmp_path, "check", "main_job.toml"))
    (tmp_path / "large_job.toml").write_text(finish_bench(start_bench(tmp_path, "main-job", 8, "--large")))
    assert "8 servers, 80 tenants" in finish_bench(start_bench(tmp_path, "check", "large_job.toml"))
    assert "multiple of 4" in finish_bench(start_bench(tmp_path, "main-job", 6), 2)
