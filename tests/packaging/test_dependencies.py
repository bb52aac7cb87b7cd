"""Checks that the directories of src/ form an acyclic graph, and that each includes only what it links."""

import graphlib
import re
from pathlib import Path

from support.processes import SOURCE_DIRECTORY

SOURCE_ROOT = SOURCE_DIRECTORY / "src"


def test_includes_follow_the_acyclic_targets():
    scripts = {str(path.parent.relative_to(SOURCE_ROOT)): path.read_text()
               for path in SOURCE_ROOT.glob("*/**/CMakeLists.txt")}
    directories = {target: directory for directory, script in scripts.items()
                   for target in re.findall(r"memtide_add_library\((\w+)", script)}
    links = {directory: {directories[target] for target in re.findall(r"memtide_(\w+)", script)
                         if target in directories} - {directory}
             for directory, script in scripts.items()}
    assert "base" in links["memory"]
    for name in graphlib.TopologicalSorter(links).static_order():
        links[name] = links[name].union(*(links[dependency] for dependency in links[name]))

    def find_target_directory(header):
        return next((str(parent) for parent in Path(header).parents if str(parent) in links), None)

    for path in [*SOURCE_ROOT.glob("*/**/*.h"), *SOURCE_ROOT.glob("*/**/*.cpp")]:
        name = find_target_directory(path.relative_to(SOURCE_ROOT))
        included = set(map(find_target_directory, re.findall(r'^#include "(.+/.+)"', path.read_text(), re.MULTILINE)))
        assert included <= links[name] | {name}, f"{path} includes a directory that its target does not link"
