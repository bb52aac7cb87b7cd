"""The metadata of large borrowed values fits the server's memory budget."""

import random

import pytest

from support.fleet import make_tenant
from support.namespace import replace_cgroup_files
from support.processes import is_sanitizer_build, wait_until

MIB = 1 << 20


@pytest.mark.skipif(is_sanitizer_build(), reason="measures memory")
@pytest.mark.xfail(reason="B2: the key and the chunk list of each chain are outside the pool", raises=AssertionError,
                   strict=True)
def test_borrowed_chains_fit_the_memory_budget(fleet):
    home = fleet.add_server("home", make_tenant("shop", "8MiB", max_buffered="4MiB", compression="off"),
                            node={"worker_threads": 1}, trading={"read_timeout": "10s"})
    fleet.add_server("lender", make_tenant("archive", "256MiB", floor="8MiB"))
    fleet.start()
    home.run_command("reserve", "shop", "240MiB", "--for", "1h")
    wait_until(lambda: home.get_tenant_status("shop")["remote_pages"] >= 200, "remote pages")
    client = home.connect("shop")
    value = random.randbytes(2000)  # With its key, just above this tenant's largest record.
    for batch in range(900):
        client.set_many({f"{batch}:{index}".ljust(250, "k"): value for index in range(100)})
    assert home.get_resident_bytes() < (8 * 1.02 + 24 + 4) * MIB


@pytest.mark.skipif(is_sanitizer_build(), reason="measures memory")
@pytest.mark.own_network
def test_borrowing_stays_within_an_accepted_memory_limit(fleet):
    limit_bytes = 38 * MIB
    home = fleet.add_server("home", make_tenant("shop", "8MiB", max_buffered="4MiB", compression="off"),
                            node={"worker_threads": 1}, trading={"read_timeout": "10s"})
    fleet.add_server("lender", make_tenant("archive", "256MiB", floor="8MiB")).start_without_seeds()
    replace_cgroup_files(fleet.directory, {"memory.max": f"{limit_bytes}\n"})
    fleet.start()
    home.post_reservation("shop", "240MiB", "1h")
    wait_until(lambda: "event=borrowing_limited" in home.read_log(), "the limit on borrowing")
    assert 0 < home.get_tenant_status("shop")["remote_pages"] < 200
    client = home.connect("shop")
    value = random.randbytes(2000)
    for batch in range(900):
        assert client.set_many({f"{batch}:{index}".ljust(250, "k"): value for index in range(100)}) == []
    assert home.get_resident_bytes("VmHWM") < limit_bytes


@pytest.mark.skipif(is_sanitizer_build(), reason="measures memory")
@pytest.mark.own_network
def test_simultaneous_reservations_share_the_metadata_budget(fleet):
    names = [f"shop{index}" for index in range(8)]
    tenants = [make_tenant(name, "1MiB", floor="1MiB", max_buffered="4MiB", compression="off") for name in names]
    node = {"worker_threads": 1, "page_size": "16KiB"}
    lender = fleet.add_server("lender", make_tenant("archive", "512MiB", floor="1MiB"), node=node)
    lender.start()
    lender.run_command("drain")
    home = fleet.add_server("home", *tenants, node=node)
    replace_cgroup_files(fleet.directory, {"memory.max": f"{74 * MIB}\n"})
    fleet.start()
    for name in names:
        home.post_reservation(name, "1GiB", "1h")
    lender.run_command("drain", "--undo")
    wait_until(lambda: home.read_log().count("event=borrowing_limited") == len(names), "the limit of each tenant")
    # One tenant alone may borrow about 1,400 pages, and all of them together about 6,600.
    wait_until(lambda: sum(home.get_tenant_status(name)["remote_pages"] for name in names) < 8000, "the return")
