"""Checks that the directories of src/ form an acyclic graph, and that each includes only what it links."""

import graphlib
import re

from support.processes import SOURCE_DIRECTORY

SOURCE_ROOT = SOURCE_DIRECTORY / "src"


def test_includes_follow_the_acyclic_targets():
    directories = {path.parent.name: path.parent for path in SOURCE_ROOT.glob("*/**/CMakeLists.txt")}
    links = {name: set(re.findall(r"memtide_(\w+)", (path / "CMakeLists.txt").read_text())) & set(directories) - {name}
             for name, path in directories.items()}
    assert "base" in links["cache"]
    for name in graphlib.TopologicalSorter(links).static_order():
        links[name] = links[name].union(*(links[dependency] for dependency in links[name]))
        for path in [*directories[name].glob("*.h"), *directories[name].glob("*.cpp")]:
            included = set(re.findall(r'^#include "(?:\w+/)*(\w+)/[\w.]+"', path.read_text(), re.MULTILINE))
            assert included <= links[name] | {name}, f"{path} includes a directory that its target does not link"
