"""A quick search for losses against LRU, and the command line of memtide-sim search."""

import csv
import subprocess

import pytest

from support.processes import BINARY_DIRECTORY, get_sanitizer


def run_search(directory, *arguments):
    """Returns the rows of results.csv, and the standard error."""
    result = subprocess.run([BINARY_DIRECTORY / "memtide-sim", "search", *arguments], cwd=directory, text=True,
                            capture_output=True, timeout=600)
    assert result.returncode == 0, result.stdout + result.stderr
    return list(csv.DictReader((directory / "search-results" / "results.csv").read_text().splitlines())), result.stderr


@pytest.mark.starts_first
def test_cache_stays_within_the_bounds_of_lru(tmp_path):
    # The results do not depend on the build. ASan gets enough seeds to check memory accesses. Each seed runs on one
    # thread, so TSan needs only two at once.
    arguments = {None: ["--seeds", "32", "--max-size", "128MiB"], "asan": ["--seeds", "20", "--max-size", "64MiB"],
                 "tsan": ["--first-seed", "19", "--seeds", "2"]}[get_sanitizer()]
    rows, _ = run_search(tmp_path, *arguments, "--jobs", "4", "--check")
    assert len(rows) >= 2


def test_written_workload_file_repeats_its_seed(tmp_path):
    rows, _ = run_search(tmp_path, "--first-seed", "181", "--seeds", "1")
    assert int(rows[0]["gets"]) > 0
    assert run_search(tmp_path, "search-results/seed-181.toml")[0] == rows


def test_trace_runs_at_each_size_and_names_ignored_columns(tmp_path):
    lines = [f"key{index % 3000},GET,2000,1" for index in range(12_000)]
    (tmp_path / "loop.csv").write_text("\n".join(["key,op,size,op_count", *lines]))
    (small, large), errors = run_search(tmp_path, "--trace", "loop.csv", "--size", "4MiB,16MiB")
    assert "ignoring the columns op_count" in errors
    assert small["equal_lru_misses"] == small["gets"]
    assert large["equal_lru_misses"] == large["cache_misses"] == "3000"
