"""Measures a donor that surges after lending, and what its borrowers lose while memory is idle elsewhere."""

import argparse
import tempfile
import time
from pathlib import Path

from faults.fault_fleet import FaultFleet, get_first_endpoint
from faults.history_run import HistoryRun, Window, format_latencies
from faults.hit_retention import measure_retention, wait_until_no_misses
from support.fleet import Server

PAGE_BYTES = 1024 * 1024
VALUE_BYTES = 4000
DONOR_PAGES = 1024
BORROWER_KEY_COUNT = 50_000
DONOR_KEY_COUNT = 220_000  # 82% of the donor's size.


def fill_donor(donor: Server, megabytes_per_second: float) -> Window:
    """Writes each key once, at a fixed rate. Returns the window of those writes."""
    with HistoryRun(get_first_endpoint(donor), cache_aside=True, preload=True, clients=2, keys=DONOR_KEY_COUNT,
                    value_bytes=VALUE_BYTES, rate=megabytes_per_second * 1e6 / VALUE_BYTES) as history:
        history.wait_for_count("hits", 1)
        end_time = time.monotonic()
        history.wait_for_count("hits", 1000)
    return history.get_window(end_time=end_time)


def measure_surge(fleet: FaultFleet, megabytes_per_second: float) -> None:
    donor = fleet.add_proxied_server(fleet.make_tenant("donor", DONOR_PAGES, 64))
    idle_servers = [fleet.add_proxied_server(fleet.make_tenant("idle", 640, 64)) for _ in range(2)]
    borrowers = [fleet.add_proxied_server(fleet.make_tenant("carts", 32, 32)) for _ in range(4)]
    fleet.start()
    for server in idle_servers:
        server.run_command("drain")
    key_count = BORROWER_KEY_COUNT * len(borrowers)
    with HistoryRun(*map(get_first_endpoint, borrowers), cache_aside=True, preload=True, clients=1,
                    keys=BORROWER_KEY_COUNT, value_bytes=VALUE_BYTES, rate=10_000) as history:
        wait_until_no_misses(history, key_count)
        for server in idle_servers:
            server.run_command("drain", "--undo")
        with measure_retention(history, key_count, borrowers) as retention:
            lent_pages = donor.get_status()["lent_pages"]
            window = fill_donor(donor, megabytes_per_second)
            recalled_pages = lent_pages - donor.get_status()["lent_pages"]
        fleet.measure_recovery()
    print(f"The donor evicted {window.counts['server_evictions']} of {DONOR_KEY_COUNT} items; "
          f"set p50 / p99 / p99.9 / max {format_latencies(window.update_latencies_us)} ms")
    print(f"It recalled {recalled_pages} of {lent_pages} lent pages. Borrowers had {retention.extra_misses} extra "
          f"misses, and kept {retention.get_kept_share(recalled_pages):.2%} of the hits of those pages")


def measure_donor_surge() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--fill-rate", type=float, default=100, help="of the donor, in MB/s")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, FaultFleet(Path(directory), PAGE_BYTES) as fleet:
        measure_surge(fleet, arguments.fill_rate)


if __name__ == "__main__":
    measure_donor_surge()
