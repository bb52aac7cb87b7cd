"""A borrower measures its link during a notice, and starts to vacate in time for that rate."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import pytest

from support.fleet import make_tenant
from support.observed_clock import ObservedClock
from support.processes import is_sanitizer_build, wait_until
from support.remote_tenant import RemoteTenant
from support.values import make_incompressible_value


def reload_trading(server, **keys):
    server.config["trading"].update(keys)
    server.write_config()
    server.run_command("reload")


def store_items(server, item_count, value_bytes):
    """Stores slowly enough for the uploads to keep up. Returns the keys, oldest first."""
    keys = [f"item:{index}" for index in range(item_count)]
    with closing(server.connect("shop")) as client:
        for start in range(0, item_count, 50):
            batch = {key: make_incompressible_value(key, value_bytes) for key in keys[start:start + 50]}
            assert client.set_many(batch) == []
            time.sleep(0.005)
    return keys


def test_borrower_on_a_slow_link_starts_to_vacate_early(fleet):
    tenant = RemoteTenant(fleet)
    tenant.demote_items()
    home = tenant.server
    reload_trading(home, injected_latency="2s")
    # At this latency the pages are vacated after 3 s. On a fast link they would stay for 22 s.
    tenant.lender.run_command("drain", "--notice", "24s", "--force", "--no-wait")
    wait_until(lambda: home.get_status()["unreplaced_pages"] > 0, "the evacuation", timeout=18)
    home.kill()
    tenant.lender.kill()


@pytest.mark.skipif(is_sanitizer_build(), reason="the evacuation has to fit the notice")
def test_forced_drain_on_a_slow_link_keeps_recently_read_items(fleet):
    node = {"page_size": "64KiB"}
    home = fleet.add_server("home", make_tenant("shop", "8MiB", floor="8MiB", max_remote="8MiB"), node=node,
                            trading={"read_timeout": "10s"})
    lender = fleet.add_server("lender", make_tenant("archive", "32MiB", floor="8MiB"), node=node)
    fleet.start()
    home.run_command("reserve", "shop", "16MiB", "--for", "1h", "--wait")
    read_keys = store_items(home, 7000, 2000)[1500:2500]
    home.run_command("reserve", "shop", "0")

    def count_hits():
        with closing(home.connect("shop")) as client:
            return sum(len(client.get_many(read_keys[start:start + 50])) for start in range(0, len(read_keys), 50))

    time.sleep(1.5)  # The reads must be more recent than all writes.
    initial_hit_count = count_hits()
    reload_trading(home, injected_latency="300ms")
    with closing(ObservedClock(home, "shop")) as clock, ThreadPoolExecutor(1) as executor:
        drain = executor.submit(lender.run_command, "drain", "--notice", "7s", "--force")
        while not drain.done():
            clock.wait_for_tick()
        drain.result()
    if (hit_count := count_hits()) < 0.9 * initial_hit_count and clock.stalled_seconds > 0.5:
        pytest.skip(f"the borrower did not run for {clock.stalled_seconds:.1f} s of its notice")
    assert hit_count >= 0.9 * initial_hit_count
