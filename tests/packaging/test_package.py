"""The Debian package and `cmake --install`, unpacked outside the checkout."""

import re
import subprocess

from support.processes import BINARY_DIRECTORY

BUILD_DIRECTORY = BINARY_DIRECTORY.parent


def run_program(*arguments, **options):
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def assert_installed(prefix, program_path):
    assert "is valid" in run_program(prefix / "bin/memtide", "check-config", prefix / "share/memtide/memtide.toml")
    unit = (prefix / "lib/systemd/system/memtide.service").read_text()
    assert f"ExecStart={program_path} serve" in unit and "User=memtide" in unit
    assert "\nStartLimitIntervalSec=0\n" in unit.split("[Service]")[0]
    assert re.search(r"^After=.*\btime-sync\.target\b", unit, re.MULTILINE)
    assert "\nProtectSystem=full\n" in unit, "a state_directory such as /srv/memtide must be writable"
    for path in ["bin/memtide-bench", "bin/memtide-sim", "share/man/man1/memtide.1.gz", "share/memtide/alerts.yml",
                 "share/memtide/workloads/demo.toml", "share/doc/memtide/operations.md"]:
        assert (prefix / path).is_file(), path
    manual = prefix / "share/doc/memtide"
    links = re.findall(r"]\((?:docs/)?[a-z-]+\.md", (manual / "CHANGELOG.md").read_text())
    assert links and all((manual / link.removeprefix("](")).is_file() for link in links), links


# One test, since both steps write the unit into the build directory.
def test_installation_and_package(tmp_path):
    run_program("cmake", "--install", BUILD_DIRECTORY, "--prefix", tmp_path / "prefix")
    assert_installed(tmp_path / "prefix", tmp_path / "prefix/bin/memtide")

    run_program("cpack", "-B", tmp_path, cwd=BUILD_DIRECTORY)
    [package] = tmp_path.glob("memtide_*_*.deb")
    run_program("dpkg-deb", "--raw-extract", package, tmp_path / "root")
    assert_installed(tmp_path / "root/usr", "/usr/bin/memtide")
    assert "libssl3" in run_program("dpkg-deb", "--field", package, "Depends")
    assert (tmp_path / "root/DEBIAN/conffiles").read_text() == "/etc/memtide/memtide.toml\n"
    assert (tmp_path / "root/etc/memtide/memtide.toml").is_file()

    # The project has no licence yet.
    assert run_program("lintian", "--allow-root", "--fail-on", "error,warning", "--suppress-tags",
                       "copyright-without-copyright-notice", package) == ""
