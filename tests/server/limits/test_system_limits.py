"""Limits and policies of the system that are rarely set, and the memory of optional work."""

import re
from pathlib import Path

import pytest

from support.fleet import make_tenant
from support.processes import is_sanitizer_build, wait_until

MIB = 1 << 20

without_sanitizers = pytest.mark.skipif(is_sanitizer_build(), reason="a sanitizer needs memory of its own")


@without_sanitizers
def test_file_size_limit_fails_only_the_write(fleet):
    server = fleet.add_server("a", make_tenant("shop", "8MiB"))
    server.command_prefix = ["prlimit", "--fsize=0"]
    fleet.start()
    assert "only until a restart" in server.run_command("drain").stderr
    assert server.connect("shop").set("key", b"value")


@without_sanitizers
def test_starts_under_a_data_limit_and_names_it_in_a_rejection(fleet):
    server = fleet.add_server("a", make_tenant("shop", "16MiB"))
    server.command_prefix = ["prlimit", f"--data={512 * MIB}"]
    fleet.start()
    assert server.connect("shop").set("key", b"value")
    server.config["tenant"][0]["size"] = "500MiB"
    server.write_config()
    assert "ulimit -d" in server.run_command("reload", expected_code=1).stderr


@pytest.mark.skipif(not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="the kernel has no huge pages")
def test_discarded_pages_are_not_refilled_as_huge_pages(fleet):
    server = fleet.add_server("a", make_tenant("shop", "64MiB"))
    server.command_prefix = ["prlimit", f"--fsize={16 * MIB}"]  # The pool is then anonymous memory.
    fleet.start()
    server.config["tenant"][0]["size"] = "33MiB"
    server.reload()
    wait_until(lambda: server.get_status()["total_pages"] == 33)
    smaps = Path(f"/proc/{server.process.pid}/smaps").read_text()
    mappings = re.findall(r"(?ms)^Size: +(\d+) kB.*?^VmFlags:(.*?)$", smaps)
    # Of the program's own mappings, only the pool is left out of core dumps.
    assert any({"dd", "nh"} <= set(flags.split()) and 31 << 10 <= int(size) <= 64 << 10 for size, flags in mappings)
