"""A tenant that outgrows its server, under verified load, with the operator's controls and limits."""

import signal
import time
from pathlib import Path

import pytest

from support.fleet import make_tenant, split_address
from support.processes import wait_until
from support.verified_load import VerifiedLoad


def add_borrower(fleet, node=None, trading=None, **tenant_keys):
    return fleet.add_server("borrower", make_tenant("shop", "8MiB", **tenant_keys), node=node, trading=trading)


def add_lender(fleet, name="lender", node=None):
    return fleet.add_server(name, make_tenant("archive", "128MiB", floor="8MiB"), node=node)


def wait_for_remote_hits(borrower, hit_count=1000):
    target = borrower.get_metric("tenant_remote_hits_total", "shop") + hit_count
    wait_until(lambda: borrower.get_metric("tenant_remote_hits_total", "shop") >= target, "remote hits")


def has_ipv6_loopback():
    addresses = Path("/proc/net/if_inet6")
    return addresses.exists() and f"{1:032x}" in addresses.read_text()


def get_lender_names(borrower):
    return {lease["node"] for lease in borrower.get_status()["borrowed"] if lease["page_count"] > 0}


def test_killed_lender_costs_only_misses(fleet):
    borrower, lender = add_borrower(fleet), add_lender(fleet)
    fleet.start()
    with VerifiedLoad(borrower, "shop", working_set_mib=32):
        wait_for_remote_hits(borrower)
        add_lender(fleet, "spare")
        fleet.start()
        lender.kill()
        wait_until(lambda: get_lender_names(borrower) == {"spare"}, timeout=30)
        wait_for_remote_hits(borrower)
    borrower.run_command("forget", lender.name)
    fleet.wait_until_exact()


def test_lender_paused_within_the_term_keeps_its_pages(fleet):
    borrower = add_borrower(fleet, trading={"lease_term": "20s"})
    lender = add_lender(fleet)
    lender.config["trading"]["lease_term"] = "20s"
    fleet.start()
    with VerifiedLoad(borrower, "shop", working_set_mib=32) as load:
        wait_for_remote_hits(borrower)
        suspicion_count = borrower.get_metric("lender_suspicions_total")
        lender.send_signal(signal.SIGSTOP)
        batch_count = load.get_batch_count()
        wait_until(lambda: load.get_batch_count() > batch_count + 5)
        assert borrower.get_metric("lender_suspicions_total") >= max(1, suspicion_count)
        lender.send_signal(signal.SIGCONT)
        wait_for_remote_hits(borrower)
    assert borrower.get_metric("lost_pages_total") == 0


@pytest.mark.parametrize("listen_host, advertised_host", [("127.0.0.1", "localhost"), ("[::1]", "[::1]")])
def test_borrows_through_host_names_and_ipv6(fleet, listen_host, advertised_host):
    if listen_host == "[::1]" and not has_ipv6_loopback():
        pytest.skip("the loopback interface has no IPv6 address")
    borrower, _ = add_borrower(fleet), add_lender(fleet)
    for server in fleet.servers:
        port = split_address(server.peer_address)[1]
        server.config["node"].update(peer_listen=f"{listen_host}:{port}", peer_advertise=f"{advertised_host}:{port}")
    fleet.start()
    with VerifiedLoad(borrower, "shop", working_set_mib=32):
        wait_for_remote_hits(borrower)


def test_recall_under_load(fleet):
    borrower, lender = add_borrower(fleet), add_lender(fleet)
    fleet.start()
    with VerifiedLoad(borrower, "shop", working_set_mib=32):
        wait_for_remote_hits(borrower)
        lender.run_command("recall")
        wait_until(lambda: borrower.get_metric("tenant_lost_pages_total", "shop") > 0)
    fleet.wait_until_exact()


def test_drain_moves_items_and_can_be_undone(fleet, remote_tenant):
    borrower, lender = remote_tenant.server, remote_tenant.lender
    items = remote_tenant.store_remote_items()
    spare = add_lender(fleet, "spare")
    fleet.start()
    client = borrower.connect("shop")
    hit_count = len(client.get_many(items))
    remote_hit_count = remote_tenant.get_remote_hit_count()
    assert remote_hit_count > 0

    lender.run_command("drain")
    assert lender.get_status()["lent_pages"] == 0
    hits = client.get_many(items)
    assert hits.items() <= items.items() and len(hits) >= hit_count - 0.1 * remote_hit_count

    lender.run_command("drain", "--undo")
    spare.run_command("drain")
    wait_until(lambda: get_lender_names(borrower) == {lender.name})


def test_pages_are_leased_only_within_a_zone(fleet):
    borrower = add_borrower(fleet, node={"zone": "east"})
    other_zone_lender = add_lender(fleet, "west-lender", node={"zone": "west"})
    fleet.start()
    with VerifiedLoad(borrower, "shop", working_set_mib=32):
        wait_until(lambda: borrower.get_metric("tenant_evicted_bytes_total", "shop") > 32 << 20)
        add_lender(fleet, "east-lender", node={"zone": "east"})
        fleet.start()
        wait_for_remote_hits(borrower)
    assert other_zone_lender.get_metric("granted_pages_total") == 0


@pytest.mark.parametrize("limit_mib", [0, 6])
def test_max_remote_bounds_borrowing(fleet, limit_mib):
    borrower = add_borrower(fleet, max_remote=f"{limit_mib}MiB")
    add_lender(fleet)
    fleet.start()
    samples = []

    def has_reached_limit():
        samples.append(borrower.get_tenant_status("shop")["remote_pages"])
        return max(samples) >= limit_mib and borrower.get_metric("tenant_evicted_bytes_total", "shop") > 32 << 20

    with VerifiedLoad(borrower, "shop", working_set_mib=32):
        wait_until(has_reached_limit)
    assert max(samples) == limit_mib


def test_max_bandwidth_bounds_page_transfers(fleet):
    borrower = add_borrower(fleet, trading={"max_bandwidth": "4MiB/s"})
    lender = add_lender(fleet)
    fleet.start()
    start_time = time.monotonic()
    with VerifiedLoad(borrower, "shop", working_set_mib=32):
        wait_until(lambda: lender.get_metric("page_server_written_bytes_total") > 9 << 20)
        assert time.monotonic() - start_time >= 2


def test_injected_latency_delays_remote_hits_without_failing_them(remote_tenant):
    borrower = remote_tenant.server
    items = remote_tenant.store_remote_items()
    borrower.config["trading"]["injected_latency"] = "200ms"
    borrower.reload()
    wait_until(lambda: "config_reloaded" in borrower.read_log())
    start_time = time.monotonic()
    assert borrower.connect("shop").get_many(items).items() <= items.items()
    assert time.monotonic() - start_time >= 0.2
    assert remote_tenant.get_remote_hit_count() > 0
    assert borrower.get_metric("tenant_remote_read_failures_total", "shop") == 0
