"""Races clients on tenants of 8 to 64 pages, while their size, index and remote tier keep changing."""

import argparse
import random
import tempfile
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path

from faults import injections
from faults.fault_fleet import FaultFleet
from faults.history_run import HistoryRun
from faults.racing_fleet import APPEND_BYTES
from faults.unsteady_clients import run_unsteady_clients
from support.processes import wait_until

TENANT_PAGES = {"medium": (64, 16), "small": (20, 5), "tiny": (8, 2)}  # Sizes and floors.
MIN_TENANT_PAGES = 4
KEYS_PER_MIB = 100_000  # Of the page size. The values then fill about 30 pages.
MIN_VALUE_BYTES = 40


class SmallTenantFleet(FaultFleet):
    """The tenants share a server, so they also trade pages with each other."""

    def __init__(self, directory: Path, page_bytes: int) -> None:
        super().__init__(directory, page_bytes, lease_term="1s")
        self.home = self.add_proxied_server(
            *(self.make_tenant(name, *pages) for name, pages in TENANT_PAGES.items()), worker_threads=4)
        self.lenders = [self.add_proxied_server(self.make_tenant("idle", 64, 4)) for _ in range(2)]
        self.endpoints = [tenant["listen"] for tenant in self.home.config["tenant"]]
        self.key_count = KEYS_PER_MIB * page_bytes // 2**20

    def __enter__(self) -> "SmallTenantFleet":
        return self

    @contextmanager
    def run_clients(self, **options: object) -> Iterator[HistoryRun]:
        """The home server never stops, so no connection may fail."""
        with HistoryRun(*self.endpoints, lender_outages=True, **options) as history:
            history.wait_for_count("hits", 1)
            yield history
        failure_count = history.get_window().counts["failed_connections"]
        assert failure_count == 0, f"{failure_count} connections failed"


def write_large_values(fleet: SmallTenantFleet) -> AbstractContextManager[object]:
    return fleet.run_clients(keys=2000, clients=3, large_value_bytes=fleet.page_bytes - APPEND_BYTES)


def abandon_large_requests(fleet: SmallTenantFleet) -> AbstractContextManager[list[float]]:
    return run_unsteady_clients(fleet.endpoints * 4, fleet.page_bytes - APPEND_BYTES)


def write_small_values(fleet: SmallTenantFleet) -> AbstractContextManager[object]:
    """The indexes grow, and shrink afterwards."""
    return fleet.run_clients(keys=5 * fleet.key_count, clients=1, pipeline=256, cache_aside=True,
                             value_bytes=MIN_VALUE_BYTES)


def flush_tenants(fleet: SmallTenantFleet) -> AbstractContextManager[object]:
    return fleet.run_clients(keys=100, clients=1, flush_interval="300ms")


@contextmanager
def forbid_borrowing(fleet: SmallTenantFleet) -> Iterator[None]:
    trading = fleet.home.config["trading"]
    trading["mode"] = "local"
    fleet.home.reload()
    wait_until(lambda: not fleet.home.get_ledger()["borrowed"], "the return of all borrowed pages")
    yield
    del trading["mode"]
    fleet.home.reload()


@contextmanager
def recall_pages(fleet: SmallTenantFleet) -> Iterator[None]:
    with injections.recall_pages(fleet, fleet.lenders[0]), injections.kill_server(fleet, fleet.lenders[1]):
        yield


def reload_tenants(fleet: SmallTenantFleet) -> AbstractContextManager[None]:
    return injections.reload_tenants(fleet, fleet.home)


@contextmanager
def shrink_to_minimum(fleet: SmallTenantFleet) -> Iterator[None]:
    """Every tenant vacates all but 4 pages, whichever pages hold its index and its segments."""
    def resize_tenants(pages: dict[str, tuple[int, int]]) -> None:
        for table in fleet.home.config["tenant"]:
            table |= fleet.make_tenant(table["name"], *pages[table["name"]])
        injections.apply_reload(fleet.home, pages)

    resize_tenants(dict.fromkeys(TENANT_PAGES, (MIN_TENANT_PAGES, MIN_TENANT_PAGES)))
    yield
    resize_tenants(TENANT_PAGES)


CHANGES = [write_large_values, abandon_large_requests, write_small_values, flush_tenants, forbid_borrowing,
           recall_pages, reload_tenants, shrink_to_minimum]


def race_through_changes() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--rounds", type=int, default=60, help="rounds of one or two concurrent changes")
    parser.add_argument("--seed", type=int, default=1, help="seed of the changes and the requests")
    parser.add_argument("--page-kib", type=int, default=1024, choices=[64, 128, 256, 512, 1024], help="page size")
    arguments = parser.parse_args()
    generator = random.Random(arguments.seed)
    directory = Path(tempfile.mkdtemp(prefix="memtide-small-tenants-"))
    print(f"Server logs are in {directory}")
    with SmallTenantFleet(directory, arguments.page_kib * 1024) as fleet:
        fleet.start()
        with fleet.run_clients(keys=fleet.key_count, clients=3, pipeline=48, seed=arguments.seed) as history:
            for _ in range(arguments.rounds):
                changes = generator.sample(CHANGES, generator.choice([1, 2]))
                if set(changes) == {reload_tenants, shrink_to_minimum}:  # Both edit the tenants' tables.
                    changes.pop()
                print(*(change.__name__ for change in changes), flush=True)
                with ExitStack() as stack:
                    for change in changes:
                        stack.enter_context(change(fleet))
                    time.sleep(generator.uniform(0, 3))
                fleet.measure_recovery()
                time.sleep(generator.uniform(0, 3))
    window = history.get_window()
    print(f"No violation, server error or failed connection in {window.counts['operations']:,} operations")
    print(f"Hit ratio {window.get_hit_ratio():.1%}; remote share of hits {window.get_remote_share():.1%}")
    print(f"Slowest get {max(window.get_latencies_us) / 1000:.0f} ms; "
          f"slowest update {max(window.update_latencies_us) / 1000:.0f} ms")


if __name__ == "__main__":
    race_through_changes()
