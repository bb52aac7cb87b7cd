"""Runs a test that has the marker `own_network` in network, mount and UTS namespaces of its own.

There it has only a loopback interface, and may drop packets, replace system files and change the host name.
"""

import errno
import os
import re
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from support.processes import SOURCE_DIRECTORY

UNSHARE_COMMAND = ["unshare", "--map-root-user", "--net", "--mount", "--uts"]
INSIDE_VARIABLE = "MEMTIDE_TEST_IS_IN_NAMESPACE"


def is_in_namespace() -> bool:
    return INSIDE_VARIABLE in os.environ


def run_in_namespace(test_id: str, temporary_directory: Path) -> None:
    if subprocess.run([*UNSHARE_COMMAND, "true"]).returncode != 0:
        pytest.skip("this machine does not allow namespaces")
    environment = os.environ | {INSIDE_VARIABLE: "1", "PATH": os.environ["PATH"] + ":/usr/sbin"}
    result = subprocess.run([*UNSHARE_COMMAND, "sh", "-ec", 'ip link set lo up; exec "$@"', "sh", sys.executable, "-m",
                             "pytest", "--quiet", f"--basetemp={temporary_directory}", test_id],
                            cwd=SOURCE_DIRECTORY, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT,
                            text=True)
    if result.returncode != 0:
        pytest.fail(result.stdout, pytrace=False)
    if "1 skipped" in result.stdout:
        pytest.skip("skipped in its namespace")
    if "1 xfailed" in result.stdout:
        pytest.xfail("failed as expected in its namespace")


@contextmanager
def drop_packets(*matches: str, verdict: str = "drop") -> Iterator[None]:
    """Drops each packet that satisfies one of the nftables expressions `matches`, silently unless `verdict` rejects."""
    assert is_in_namespace()
    rules = "".join(f"{match} counter {verdict}\n" for match in matches)
    subprocess.run(["nft", "-f", "-"], check=True, text=True,
                   input=f"table inet faults {{\nchain input {{\ntype filter hook input priority 0\n{rules}}}\n}}\n")
    try:
        yield
    finally:
        subprocess.run(["nft", "delete", "table", "inet", "faults"], check=True)


def count_dropped_packets() -> int:
    """Call it inside drop_packets."""
    rules = subprocess.check_output(["nft", "list", "table", "inet", "faults"], text=True)
    return sum(map(int, re.findall(r"counter packets (\d+)", rules)))


def mount_small_file_system(directory: Path) -> Path:
    assert is_in_namespace()
    directory.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", directory], check=True)
    return directory


def fill_file_system(directory: Path) -> None:
    """Requires a result of mount_small_file_system."""
    with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
        (directory / "filler").write_bytes(bytes(2 << 20))


def replace_hosts_file(directory: Path, addresses_by_name: dict[str, list[str]]) -> None:
    assert is_in_namespace()
    path = directory / "hosts"
    path.write_text("".join(f"{address} {name}\n" for name, addresses in addresses_by_name.items()
                            for address in addresses))
    subprocess.run(["mount", "--bind", path, "/etc/hosts"], check=True)


@contextmanager
def start_silent_name_server(directory: Path) -> Iterator[socket.socket]:
    """Names that /etc/hosts lacks then take a minute to fail. The socket is readable once a query has arrived."""
    assert is_in_namespace()
    for name, text in (("resolv.conf", "nameserver 127.0.0.1\noptions timeout:30\n"),
                       ("nsswitch.conf", "hosts: files dns\n")):
        (directory / name).write_text(text)
        subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)
    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.1", 53))
        yield name_server


def replace_cgroup_files(directory: Path, contents_by_name: dict[str, str]) -> None:
    """Makes these the only files of the root group. The kernel does not enforce them."""
    assert is_in_namespace()
    path = directory / "cgroup"
    path.mkdir()
    for name, contents in contents_by_name.items():
        (path / name).write_text(contents)
    subprocess.run(["mount", "--bind", path, "/sys/fs/cgroup"], check=True)
