"""A reload under a memory limit counts the metadata of the memory that the server has borrowed."""

import pytest

from support.fleet import make_tenant
from support.namespace import replace_cgroup_files
from support.processes import wait_until

MIB = 1 << 20


@pytest.mark.own_network
def test_reload_does_not_give_away_the_memory_of_borrowed_metadata(fleet):
    replace_cgroup_files(fleet.directory, {"memory.max": "max\n"})
    limit_path = fleet.directory / "cgroup" / "memory.max"
    node = {"page_size": "64KiB"}
    home = fleet.add_server("home", make_tenant("shop", "16MiB", max_buffered="4MiB"), node=node)
    fleet.add_server("lender", make_tenant("archive", "256MiB", floor="16MiB"), node=node)
    fleet.start()

    def reload_under_limit(expected_code):
        limit_path.write_text(f"{(16 + 24 + 4) * MIB + MIB // 2}\n")  # Leaves about 0.2 MiB.
        result = home.run_command("reload", "--dry-run", expected_code=expected_code)
        limit_path.write_text("max\n")
        return result.stderr

    reload_under_limit(expected_code=0)
    home.post_reservation("shop", "256MiB", "1h")
    wait_until(lambda: home.get_tenant_status("shop")["remote_pages"] >= 3600, "remote pages")
    assert "for the metadata of borrowed memory" in reload_under_limit(expected_code=1)
