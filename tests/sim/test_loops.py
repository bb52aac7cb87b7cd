"""Loops that almost fit their tenant, on whole servers in virtual time."""

import subprocess

import pytest

from support.processes import BINARY_DIRECTORY, SOURCE_DIRECTORY, is_sanitizer_build


@pytest.mark.skipif(is_sanitizer_build(), reason="the result does not depend on the build")
@pytest.mark.xfail(raises=AssertionError, reason="known issue: the fallback to LRU sustains itself", strict=True)
def test_loop_that_almost_fits_misses_under_a_third_of_its_gets():
    """Seed 4 misses a quarter, half of that in the first pass."""
    workload = SOURCE_DIRECTORY / "bench/workloads/tuning/cliff.toml"
    output = subprocess.check_output([BINARY_DIRECTORY / "memtide-sim", "run", workload, "--seed", "16"], text=True)
    row = next(fields for fields in map(str.split, output.splitlines()) if fields[:2] == ["long_loop", "sale"])
    get_count, read_count = map(int, row[2:4])
    assert read_count < get_count / 3
