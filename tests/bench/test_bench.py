"""Runs memtide-bench against real servers, and against a server that returns wrong values."""

import json
import socketserver
import subprocess
import threading
import time
from xml.etree import ElementTree

import pytest

from support.fleet import make_tenant
from support.processes import (BINARY_DIRECTORY, SOURCE_DIRECTORY, assert_no_sanitizer_report, is_sanitizer_build,
                               run_memtide, start_process, wait_until)

WORKLOAD = """
servers = 2
page_size = "64KiB"
phase = [{{ name = "warmup", duration = "500ms" }}, {{ name = "sale", duration = "{sale_duration}" }}]
measure_from = "sale"

[[tenant]]
name = "shop"
size = "4MiB"
value_size = "4KiB"
rate = 200
keys = 500
writes = 0.1
deletes = 0.02
connections = 2
phase.sale = {{ rate = 3000, keys = 2000, pattern = "loop" }}

[[tenant]]
name = "archive"
size = "16MiB"
floor = "2MiB"
value_size = "4KiB"
rate = 200
keys = 50
"""


class Bench:
    """Runs memtide-bench in `directory`, which receives sale.toml and the results."""

    def __init__(self, directory):
        self.directory = directory
        self.write_workload("3s")

    def write_workload(self, sale_duration):
        (self.directory / "sale.toml").write_text(WORKLOAD.format(sale_duration=sale_duration))

    def write_endpoints(self, addresses, **other_keys):
        tenants = {name: f"{host}:{port}" for name, (host, port) in addresses.items()}
        (self.directory / "endpoints.json").write_text(json.dumps({"tenants": tenants, **other_keys}))

    def start_command(self, *arguments):
        return start_process(BINARY_DIRECTORY / "memtide-bench", *arguments, cwd=self.directory, text=True,
                             stdout=subprocess.PIPE, stderr=subprocess.STDOUT)

    def start_drive(self, *arguments):
        return self.start_command("drive", "sale.toml", "--endpoints", "endpoints.json", "--timeout", "60s", *arguments)

    def finish_command(self, process, expected_code=0):
        output = process.communicate(timeout=300)[0]
        assert_no_sanitizer_report(output)
        assert process.returncode == expected_code, output
        return output

    def run_command(self, *arguments, expected_code=0):
        return self.finish_command(self.start_command(*arguments), expected_code)

    def load_results(self, name):
        return json.loads((self.directory / "bench-results" / f"{name}.json").read_text())


@pytest.fixture
def bench(tmp_path):
    return Bench(tmp_path)


@pytest.fixture
def servers(fleet, bench):
    """Serves the workload's tenants, and writes their endpoints."""
    servers = {name: fleet.add_server(name, make_tenant(name, size))
               for name, size in [("shop", "8MiB"), ("archive", "16MiB")]}
    fleet.start()
    bench.write_endpoints({name: server.get_endpoint(name) for name, server in servers.items()},
                          admin=[server.config["node"]["admin_listen"] for server in servers.values()])
    return servers


def test_application_latency_includes_the_database(bench):
    text = WORKLOAD.format(sale_duration="1s")
    (bench.directory / "sale.toml").write_text('database = { latency = "200ms", concurrency = 1000 }' + text)
    output = bench.run_command("run", "sale.toml", "--systems", "static", "--timeout", "60s")
    sale_p99_milliseconds = float(output.split("application: p50")[1].splitlines()[1].split("/")[-3])
    assert sale_p99_milliseconds >= 195
    assert bench.load_results("sale")["summary"]["static"]["wrong_values"] == 0


def test_run_sends_the_same_requests_to_every_system(bench):
    bench.run_command("run", "sale.toml", "--concurrent", "--timeout", "60s", "--cache-directory", "cache")
    results = bench.load_results("sale")
    summary = results["summary"]
    assert [system["name"] for system in results["systems"]] == ["fleet", "local", "off", "static", "pooled", "optimum"]
    assert len({figures["gets"] for figures in summary.values()}) == 1
    assert all(figures["wrong_values"] == figures["failed_gets"] == 0 for figures in summary.values())
    assert summary["pooled"]["database_reads"] < summary["off"]["database_reads"]
    assert summary["optimum"]["database_reads"] < 0.5 * summary["off"]["database_reads"]

    fleet, _, off, static = results["systems"][:4]
    assert summary["optimum"]["ratio_to_baseline"] == pytest.approx(
        summary["optimum"]["database_reads"] / summary["static"]["database_reads"])
    # memcached gets as much memory as memtide uses. In a sanitizer build, that is enough for the whole loop.
    if not is_sanitizer_build():
        assert summary["pooled"]["database_reads"] < summary["static"]["database_reads"]
        assert summary["optimum"]["ratio_to_baseline"] < 0.5
    assert fleet["audit"] == "exact"
    assert len(fleet["footprints"]) == len(static["footprints"]) == len(results["phases"])
    assert set(off["tenants"][0]["memory_bytes"]) == {4 << 20}
    assert static["configured_bytes"] >= fleet["configured_bytes"] == 20 << 20
    assert static["peak_resident_bytes"] > static["peak_private_bytes"] > 0
    plot = ElementTree.parse(bench.directory / "bench-results/sale.svg").getroot()
    assert "shop: memory in MiB" in "".join(plot.itertext())

    output = bench.run_command("run", "sale.toml", "--systems", "static,optimum", "--cache-directory", "cache")
    assert output.count("Reusing") == 2
    assert bench.load_results("sale")["summary"]["static"]["database_reads"] == summary["static"]["database_reads"]


def test_shares_of_several_generators_merge(bench, servers):
    for process in [bench.start_drive("--share", f"{index}/2") for index in range(2)]:
        assert "cover 1 of 2 tenants" in bench.finish_command(process)
    bench.run_command("run", "sale.toml", "--systems", "optimum")
    bench.run_command("report", *(bench.directory / "bench-results").glob("*.json"))
    summary = bench.load_results("sale")["summary"]
    assert summary["fleet"]["gets"] == summary["optimum"]["gets"]


def test_drive_refuses_a_start_time_that_has_passed(bench, servers):
    assert "after --start-at" in bench.finish_command(bench.start_drive("--start-at", time.time() - 1), 2)


def test_drive_reconnects_after_a_server_dies(bench, servers):
    bench.write_workload("12s")
    shop = servers["shop"]
    process = bench.start_drive()
    wait_until(lambda: shop.connect("shop").stats()[b"cmd_get"] > 0, "the first get")
    shop.kill()
    time.sleep(0.5)
    shop.start()
    bench.finish_command(process)
    summary = bench.load_results("sale-fleet-0")["summary"]["fleet"]
    assert 0 < summary["failed_gets"] < summary["database_reads"]
    assert shop.connect("shop").stats()[b"get_hits"] > 0


class StaleHandler(socketserver.StreamRequestHandler):
    """Acknowledges every mutation, but keeps each key's first value."""

    disable_nagle_algorithm = True

    def handle(self):
        values = {}
        for command, *arguments in map(bytes.split, self.rfile):
            if command == b"set":
                values.setdefault(arguments[0], self.rfile.read(int(arguments[3]) + 2))
            hits = [b"VALUE %s 0 %d\r\n%s" % (key, len(values[key]) - 2, values[key])
                    for key in arguments if command == b"get" and key in values]
            last_line = {b"set": b"STORED", b"delete": b"DELETED"}.get(command, b"END")
            self.wfile.write(b"".join(hits) + last_line + b"\r\n")


def test_stale_values_fail_the_run(bench):
    bench.write_workload("1s")
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), StaleHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        bench.write_endpoints({"shop": server.server_address, "archive": server.server_address})
        try:
            assert "stale, 0 foreign, 0 corrupt" in bench.finish_command(bench.start_drive(), expected_code=1)
        finally:
            server.shutdown()


def test_drive_names_an_unreachable_or_missing_tenant(bench, fleet):
    closed_address = ("127.0.0.1", fleet.reserve_port())
    bench.write_endpoints({"shop": closed_address})
    assert "no address for tenant archive" in bench.finish_command(bench.start_drive(), 2)
    bench.write_endpoints({"shop": closed_address, "archive": closed_address})
    assert "Connection refused" in bench.finish_command(bench.start_drive(), 2)


def test_configure_writes_valid_server_configurations(bench):
    command = ["configure", "sale.toml", "--hosts", "cache-a.invalid,cache-b.invalid", "--output-directory", "fleet"]
    assert "--allow and --cluster-key-file are required" in bench.run_command(*command, expected_code=2)
    key_file = bench.directory / "cluster.key"
    key_file.touch(mode=0o600)
    key_file.write_text("0123456789abcdef" * 4)
    bench.run_command(*command, "--allow", "10.0.0.0/8", "--cluster-key-file", key_file)
    for path in ["cache-a.invalid/server-0.toml", "cache-b.invalid/server-1.toml"]:
        run_memtide("check-config", bench.directory / "fleet" / path)
    endpoints = json.loads((bench.directory / "fleet/endpoints.json").read_text())
    assert endpoints["tenants"] == {"shop": "cache-a.invalid:20002", "archive": "cache-b.invalid:20002"}


def test_bundled_workloads_are_valid(bench):
    (bench.directory / "trace.csv").write_text("key\na\n")
    records = b"".join(b"\x08\0\0\0%08d" % index for index in range(25_000))
    for name in ("carts", "catalog", "fragments", "manual"):
        (bench.directory / f"{name}.rec").write_bytes(records)
    paths = list((SOURCE_DIRECTORY / "bench/workloads").rglob("*.toml"))
    assert paths
    for path in paths:
        assert "Fingerprint" in bench.run_command("check", path, "--trace", "trace.csv", "--corpus-directory", ".")


@pytest.mark.parametrize("suite, case_filter, systems", [
    ("commands", "", {"memtide", "memcached"}),
    ("core", "of 32, Zipf", {"memtide", "memcached", "canned"}),
    ("latency", "30%", {"memtide", "memcached", "canned"}),
    ("remote", "lender's own gets, borrower at", {"memtide"})])
def test_throughput_verifies_every_system(bench, suite, case_filter, systems):
    bench.run_command("throughput", suite, "--filter", case_filter, "--scale", "0.01", "--duration", "50ms",
                      "--repeats", "1", "--server-threads", "1")
    for case in bench.load_results(f"throughput-{suite}"):
        assert set(case["systems"]) == systems
        for (measurement,) in case["systems"].values():
            assert measurement["misses"] == measurement["failures"] == measurement["wrong_values"] == 0, case
    assert sum(run["operations"] for case in bench.load_results(f"throughput-{suite}")
               for run in case["systems"]["memtide"]) > 0
