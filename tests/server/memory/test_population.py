"""The pool becomes resident in the background, without any request, and a reload releases its memory."""

from contextlib import suppress
from pathlib import Path

from support.fleet import make_tenant
from support.processes import wait_until

MIB = 1 << 20


def find_arena_file(server) -> Path:
    for path in Path(f"/proc/{server.process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):  # A connection has closed.
            if "memtide-arena" in str(path.readlink()):
                return path
    raise AssertionError("the server has no memfd for its pool")


def test_the_pool_is_populated_after_the_start_and_after_a_reload(fleet):
    server = fleet.add_server("a", make_tenant("shop", "256MiB"))
    fleet.start()
    wait_until(lambda: server.get_resident_bytes("VmRSS") >= 256 * MIB, "a resident pool")
    server.get_tenant_config("shop")["size"] = "512MiB"
    server.reload()
    wait_until(lambda: server.get_resident_bytes("VmRSS") >= 512 * MIB, "a resident pool of the new size")


def test_a_smaller_pool_releases_the_memory_of_its_file(fleet):
    """The resident size of the process would also fall if the pages were only unmapped."""
    server = fleet.add_server("a", make_tenant("shop", "64MiB"))
    fleet.start()
    arena_file = find_arena_file(server)
    wait_until(lambda: arena_file.stat().st_blocks * 512 >= 64 * MIB, "a resident pool")
    server.get_tenant_config("shop")["size"] = "33MiB"
    server.reload()
    # The kernel only zeroes a part of a huge page that it cannot split at that moment.
    wait_until(lambda: arena_file.stat().st_blocks * 512 <= 38 * MIB, "the release of the discarded pages")
