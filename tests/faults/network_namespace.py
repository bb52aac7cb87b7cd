"""Gives a script a network namespace of its own, in which it may change the firewall and the queues."""

import argparse
import os
import subprocess
import sys


def parse_arguments_in_namespace(parser: argparse.ArgumentParser, module: str) -> argparse.Namespace:
    """Restarts `module` in a new namespace that has only a loopback interface, and returns its arguments there."""
    parser.add_argument("--isolated", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.isolated:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", "--mount", sys.executable, "-m", module,
                              "--isolated", *sys.argv[1:]])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return arguments
