"""packaging/install-packages.sh, with mocks of the package tools."""

import os
import subprocess

import pytest

from support.processes import SOURCE_DIRECTORY

MOCKS = {
    # Of the packages with a service, only nutcracker is installed.
    "dpkg-query": """case "$*" in
        --listfiles*) shift; for name; do printf '/etc/init.d\\n/etc/init.d/%s\\n' "$name"; done ;;
        *" memcached" | *" prometheus") ;;
        *) echo installed ;;
        esac""",
    "apt-get": 'echo "apt-get offline=$SYSTEMD_OFFLINE $*" >> "$CALLS"; exit "$APT_EXIT_CODE"',
    "update-rc.d": 'echo "update-rc.d $*" >> "$CALLS"',
    "sudo": 'exec "$@"',
}


@pytest.mark.parametrize("apt_exit_code", [0, 100])
def test_new_services_are_not_started_and_are_disabled(tmp_path, apt_exit_code):
    for name, script in MOCKS.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    environment = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}", "CALLS": str(tmp_path / "calls"),
                                "APT_EXIT_CODE": str(apt_exit_code)}
    result = subprocess.run([SOURCE_DIRECTORY / "packaging/install-packages.sh", "demo", "test"], env=environment)
    assert result.returncode == apt_exit_code
    _, installation, *later_calls = (tmp_path / "calls").read_text().splitlines()
    assert "offline=1" in installation and installation.endswith("memcached prometheus")
    assert later_calls == ["update-rc.d memcached disable", "update-rc.d prometheus disable"]
