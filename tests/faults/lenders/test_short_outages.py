"""An outage just short of the default lease term loses no page and no item, also while TCP backs off."""

import signal
import subprocess
import time
from contextlib import contextmanager

import pytest

from support.fleet import make_tenant, split_address
from support.namespace import count_dropped_packets, drop_packets
from support.processes import is_sanitizer_build, wait_until
from support.remote_tenant import RemoteTenant
from support.run_queue_delays import RunQueueDelays

OUTAGE_SECONDS = 4.8


@contextmanager
def pause_server(server):
    server.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        server.send_signal(signal.SIGCONT)


def partition_servers(*servers):
    ports = "{%s}" % ", ".join(str(split_address(server.peer_address)[1]) for server in servers)
    return drop_packets(f"th dport {ports}", f"th sport {ports}")


@pytest.mark.own_network
@pytest.mark.parametrize("outage", ["partition", "lender_unreachable", "lender_paused", "borrower_paused"])
def test_outage_shorter_than_the_term_loses_nothing(fleet, outage):
    tenant = RemoteTenant(fleet, replicas="off")  # A replica would hide the loss of a page.
    client = tenant.server.connect(tenant.name)
    # On a busy machine the cache outruns its uploads and evicts some of the items, which is no fault of the outage.
    items = wait_until(lambda: len(hits := client.get_many(tenant.store_remote_items())) >= 500 and hits, "500 items")
    fleet.add_server("spare", make_tenant("archive", "256MiB"))
    fleet.start()
    # With the default timeout, a failed read makes the lender unreachable, and the tenant borrows replacements.
    tenant.server.config["trading"]["read_timeout"] = "50ms"
    tenant.server.reload()
    wait_until(lambda: "config_reloaded" in tenant.server.read_log())

    # The worst start is just before a heartbeat.
    heartbeat_count = tenant.server.get_metric("control_messages_sent_total")
    wait_until(lambda: tenant.server.get_metric("control_messages_sent_total") > heartbeat_count)
    time.sleep(0.7)
    with {"partition": lambda: partition_servers(tenant.server, tenant.lender),
          "lender_unreachable": lambda: partition_servers(tenant.lender),
          "lender_paused": lambda: pause_server(tenant.lender),
          "borrower_paused": lambda: pause_server(tenant.server)}[outage]():
        end_time = time.monotonic() + OUTAGE_SECONDS
        if outage != "borrower_paused":
            assert client.get_many(items) != items
        time.sleep(max(0, end_time - time.monotonic()))

    tenant.server.config["trading"]["read_timeout"] = "10s"
    tenant.server.reload()
    wait_until(lambda: client.get_many(items) == items, "all items", timeout=15)
    assert tenant.server.get_metric("lost_pages_total") == tenant.lender.get_metric("expired_pages_total") == 0
    fleet.wait_until_exact()


@pytest.mark.own_network
def test_lost_syn_does_not_lengthen_an_outage(fleet):
    """A single probe would wait for TCP to repeat its SYN, which takes a second."""
    tenant = RemoteTenant(fleet, trading={"lease_term": "20s"})
    client = tenant.server.connect(tenant.name)
    items = tenant.store_remote_items()
    tenant.server.config["trading"]["read_timeout"] = "250ms"
    tenant.server.reload()
    wait_until(lambda: "config_reloaded" in tenant.server.read_log())
    port = split_address(tenant.lender.peer_address)[1]
    with drop_packets(f"tcp dport {port}"):
        assert client.get_many(items) != items
        wait_until(lambda: len(subprocess.check_output(["ss", "-Htn", "state", "syn-sent", f"dport = {port}"])
                               .splitlines()) >= 8, "overlapping probes")
    wait_until(lambda: "lender_recovered" in tenant.server.read_log(), "the recovery")


def count_lost_prepends(tenant, keys, packet_match):
    """Drops `packet_match` meanwhile. Omits the items that a busy machine has evicted before their upload.

    Unlike `append`, `prepend` always reads a remote value.
    """
    client = tenant.server.connect(tenant.name)
    evicted_count = tenant.server.get_tenant_status(tenant.name)["evicted_items"]
    with drop_packets(packet_match):
        lost_count = sum(not client.prepend(key, b"prefix", noreply=False) for key in keys)
        if count_dropped_packets() == lost_count == 0:
            pytest.fail(f"no packet has matched {packet_match!r}")
    return max(0, lost_count - evicted_count)


@pytest.mark.own_network
def test_prepend_survives_lost_syns_at_a_lender_that_answers_probes(fleet):
    """TCP repeats a SYN only twice within the connection timeout, after which the lender would be suspect."""
    tenant = RemoteTenant(fleet, trading={"lease_term": "20s"})
    keys = list(tenant.store_remote_items())[:100]
    port = split_address(tenant.lender.peer_address)[1]
    suspicion_count = tenant.server.get_metric("lender_suspicions_total")
    assert count_lost_prepends(tenant, keys, f"tcp dport {port} tcp flags == syn numgen inc mod 1000 < 3") == 0
    assert tenant.server.get_metric("lender_suspicions_total") == suspicion_count


@pytest.mark.own_network
@pytest.mark.xfail(is_sanitizer_build(), reason="n137: slow handshakes use up the wait", raises=AssertionError)
def test_prepend_survives_the_loss_of_every_second_syn(fleet):
    tenant = RemoteTenant(fleet, trading={"lease_term": "20s"})
    keys = list(tenant.store_remote_items())[:100]
    tenant.server.config["trading"]["read_timeout"] = "50ms"
    tenant.server.reload()
    wait_until(lambda: "config_reloaded" in tenant.server.read_log())
    port = split_address(tenant.lender.peer_address)[1]
    delays = RunQueueDelays(*fleet.servers)
    lost_count = count_lost_prepends(tenant, keys, f"tcp dport {port} tcp flags == syn numgen inc mod 2 == 0")
    # A read times out only if its second SYN, which is due after 10 ms, and the handshake are 40 ms late.
    if lost_count > 0 and (delay_seconds := sum(delays.read_new_delays_seconds())) >= 0.04:
        pytest.xfail(f"n137: lost {lost_count} items after waits of {delay_seconds:.2f} s for a CPU")
    assert lost_count == 0


@pytest.mark.own_network
@pytest.mark.xfail(reason="n137: a series of lost replies uses up the wait", raises=AssertionError)
def test_prepend_survives_lost_replies_at_a_lender_that_answers_probes(fleet):
    tenant = RemoteTenant(fleet, trading={"lease_term": "20s"})
    keys = list(tenant.store_remote_items())[:100]
    tenant.server.config["trading"]["read_timeout"] = "50ms"
    tenant.server.reload()
    wait_until(lambda: "config_reloaded" in tenant.server.read_log())
    port = split_address(tenant.lender.peer_address)[1]
    assert count_lost_prepends(tenant, keys, f"tcp sport {port} meta length > 1000 numgen inc mod 1000 < 20") == 0
