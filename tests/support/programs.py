"""Deploys programs at a server's path, for tests of `memtide upgrade`."""

import json
import sys

from support.fleet import Server, Table
from support.processes import MEMTIDE

# `check` replaces the validation, after the server has written its state. `serve` runs after the commit.
WRAPPER = """#!{python} -I
import os, signal, subprocess, sys, time

def damage_state(descriptor):
    os.pwrite(descriptor, bytes([os.pread(descriptor, 1, 20)[0] ^ 1]), 20)

def run_validator():
    result = subprocess.run([{memtide!r}, *sys.argv[1:]], input=b"\\n", stdout=subprocess.PIPE, pass_fds=[3, 4])
    os.write(1, result.stdout.removeprefix(b"ready\\n"))

if sys.argv[1] == "check-handover":
    os.write(1, b"ready\\n")
    os.read(0, 1)
    {check}
else:
    state = int(os.environ["MEMTIDE_HANDOVER_DESCRIPTOR"])
    {serve}
    os.execv({memtide!r}, sys.argv)
"""


def install_memtide(server: Server) -> None:
    """Gives the server a path of its own, which links to the program under test."""
    server.program = server.config_path.with_suffix(".program")
    server.program.unlink(missing_ok=True)
    server.program.symlink_to(MEMTIDE)


def install_script(server: Server, text: str) -> None:
    """Requires that the server has started after install_memtide."""
    assert server.program != MEMTIDE
    server.program.unlink(missing_ok=True)
    server.program.write_text(text)
    server.program.chmod(0o755)


def install_wrapper(server: Server, check: str = "run_validator()", serve: str = "pass") -> None:
    """`check` and `serve` are lines of Python. See WRAPPER."""
    install_script(server, WRAPPER.format(python=sys.executable, memtide=str(MEMTIDE), check=check, serve=serve))


def upgrade_server(server: Server) -> Table:
    """Returns the command's result, after checking that the server is the same incarnation."""
    incarnation = server.get_status()["incarnation"]
    result: Table = json.loads(server.run_command("upgrade", "--json").stdout)
    assert server.get_status()["incarnation"] == incarnation
    return result
