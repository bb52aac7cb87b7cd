"""What `memtide reload` says about the items that it costs the server's own tenants."""

import re

import pytest

from support.fleet import make_tenant
from support.values import make_incompressible_value


@pytest.mark.xfail(reason="N174: a reload counts only the losses of other servers' borrowers", raises=AssertionError,
                   strict=True)
def test_reload_that_shrinks_a_full_tenant_reports_the_lost_items(fleet):
    server = fleet.add_server("home", make_tenant("carts", "32MiB", floor="8MiB"))
    fleet.start()
    client = server.connect("carts")
    for index in range(160):
        client.set(f"cart:{index}", make_incompressible_value(str(index), 100_000))
    server.config["tenant"][0]["size"] = "8MiB"
    server.write_config()
    assert re.search(r"lost [1-9]\d* items", server.run_command("reload").stdout)
