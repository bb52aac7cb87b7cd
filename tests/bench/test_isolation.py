"""The experiments of `memtide-bench isolation` run, and read no wrong value."""

import subprocess

import pytest

from support.processes import BINARY_DIRECTORY, assert_no_sanitizer_report, scale_timeout


@pytest.mark.parametrize("experiment, row", [
    ("tls", "multi-get of 32"), ("handshakes", "handshakes/s"),
    pytest.param("bandwidth", "sale capped at 80%", marks=pytest.mark.own_network)])
def test_experiment_prints_its_rows(tmp_path, experiment, row):
    result = subprocess.run([BINARY_DIRECTORY / "memtide-bench", "isolation", experiment, "--duration", "100ms",
                             "--repeats", "1", "--server-threads", "1", "--output-directory", tmp_path],
                            capture_output=True, text=True, timeout=scale_timeout(240))
    assert_no_sanitizer_report(result.stderr)
    assert result.returncode == 0, result.stderr
    assert row in result.stdout
