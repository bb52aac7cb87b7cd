"""The history checker follows clients from a memcached to a warming tenant and back, through random faults."""

import random
import signal
import time

import pytest

from faults.history_run import HistoryRun
from support.fleet import make_tenant
from support.programs import upgrade_server
from support.text_connection import TextConnection
from warming.sources import Memcached, Relay

FAULTS = ["kill_tenant", "pause_tenant", "kill_source", "pause_source", "cut_link", "close_link"]
WORKLOAD = {"keys": 3000, "preload": True, "rate": 3000, "pipeline": 8, "clients": 3, "large_value_bytes": 100_000}


def inject_fault(fault, duration, server, memcached, link):
    """The duration only varies the schedule."""
    start, end = {
        "kill_tenant": (server.kill, server.start),
        "pause_tenant": (server.pause, lambda: server.send_signal(signal.SIGCONT)),
        "kill_source": (memcached.kill_after_last_token, memcached.start),
        "pause_source": (memcached.pause, memcached.resume),
        "cut_link": (lambda: link.set_passing(False), lambda: link.set_passing(True)),
        "close_link": (link.close_connections, lambda: None),
    }[fault]
    start()
    time.sleep(duration)
    end()


# With the short timeout, a fault of the source or the link can end warming.
@pytest.mark.parametrize("warm_timeout", ["10m", "200ms"])
def test_no_old_value_on_the_way_there_and_back(fleet, warm_timeout, seed=1):
    generator = random.Random(f"{warm_timeout} {seed}")
    with Memcached(fleet) as memcached, Relay(memcached.endpoint) as link, Relay(memcached.endpoint) as proxy:
        # Its filler evicts items, which are then read through again.
        server = fleet.add_server("new", make_tenant("carts", "8MiB", warm_from=link.address,
                                                     warm_timeout=warm_timeout, warm_bandwidth="256KiB/s"))
        fleet.start()
        with HistoryRun(proxy.address, seed=seed, **WORKLOAD) as history:
            history.wait_for_count("hits", 1000)
            with proxy.switch_target(server.get_endpoint("carts")):
                pass
            # A killed source has no items left, so that fault comes last.
            faults = [fault for fault in generator.sample(FAULTS, len(FAULTS)) if fault != "kill_source"]
            for fault in [*faults, "kill_source", "kill_tenant"] if warm_timeout == "200ms" else faults:
                history.wait_for_count("hits", generator.randrange(50, 300))
                inject_fault(fault, generator.uniform(0, 0.5), server, memcached, link)
            history.wait_for_count("hits", 300)
            with proxy.switch_target(memcached.endpoint):
                warming = server.get_tenant_status("carts")["warming"]
                server.kill()
                if warming["state"] in ("ending", "ended"):
                    assert TextConnection(memcached.endpoint).send_request(b"flush_all\r\n") == b"OK"
            history.wait_for_count("hits", 1000)
    if warm_timeout == "10m":
        assert warming["state"] != "ended" and warming["read_through_hits"] > 0 and warming["invalidations"] > 0


def test_migration_and_upgrades_lose_no_item(fleet, seed=1):
    with Memcached(fleet) as memcached, Relay(memcached.endpoint) as proxy:
        server = fleet.add_server("new", make_tenant("carts", "64MiB", warm_from=memcached.address,
                                                     warm_timeout="10m", warm_bandwidth="256KiB/s"))
        fleet.start()
        workload = {**WORKLOAD, "large_value_bytes": 0, "filler_percent": 0, "no_ttls": True, "no_losses": True}
        with HistoryRun(proxy.address, seed=seed, **workload) as history:
            history.wait_for_count("hits", 1000)
            with proxy.switch_target(server.get_endpoint("carts")):
                pass
            for _ in range(2):
                history.wait_for_count("hits", 300)
                upgrade_server(server)
            history.wait_for_count("hits", 1000)
            assert server.get_tenant_status("carts")["warming"]["read_through_hits"] > 0
