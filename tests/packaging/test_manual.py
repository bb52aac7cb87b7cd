"""The manual page agrees with `memtide --help`."""

import re

from support.processes import SOURCE_DIRECTORY, run_memtide

OPTION = re.compile(r"--[a-z-]+")


def test_manual_lists_every_command_and_option():
    manual = (SOURCE_DIRECTORY / "packaging/memtide.1").read_text().replace("\\-", "-")
    help_text = run_memtide("--help").stdout
    commands = re.findall(r"^  ([a-z-]+) ", help_text.split("Subcommands:")[1], re.MULTILINE)
    assert re.findall(r'^\.TP\n\.BI? "?([a-z][a-z-]+)', manual, re.MULTILINE) == commands
    help_text += "".join(run_memtide(command, "--help").stdout for command in commands)
    assert set(OPTION.findall(manual)) == set(OPTION.findall(help_text))
