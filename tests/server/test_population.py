"""The pool becomes resident in the background, without any request."""

from support.fleet import make_tenant
from support.processes import wait_until

MIB = 1 << 20


def test_the_pool_is_populated_after_the_start_and_after_a_reload(fleet):
    server = fleet.add_server("a", make_tenant("shop", "256MiB"))
    fleet.start()
    wait_until(lambda: server.get_resident_bytes("VmRSS") >= 256 * MIB, "a resident pool")
    server.get_tenant_config("shop")["size"] = "512MiB"
    server.reload()
    wait_until(lambda: server.get_resident_bytes("VmRSS") >= 512 * MIB, "a resident pool of the new size")
