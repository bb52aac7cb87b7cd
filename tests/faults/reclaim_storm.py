"""Measures one donor's recall of 40,960 pages from 200 reading borrowers, a tenth of them paused or partitioned."""

import argparse
import http.client
import json
import math
import socket
import tempfile
import time
from contextlib import ExitStack, closing
from pathlib import Path

from faults import injections
from faults.fault_fleet import FaultFleet, get_first_endpoint
from faults.history_run import HistoryRun
from support.fleet import Server
from support.processes import wait_until

DONOR_FLOOR_PAGES = 512  # Enough for its index.
BORROWER_PAGES = 16
VALUES_PER_PAGE = 15
# With this latency and rate, a borrower is waiting for a read most of the time.
READ_LATENCY = "8ms"
REQUESTS_PER_SECOND = 100


def time_recall(donor: Server) -> list[float]:
    """Returns the seconds from the request until the donor's cache holds its first page back, and all pages."""
    status = donor.get_status()
    headers = {"memtide-nonce": donor.get_json("/v1/nonce")["nonce"], "content-type": "application/json"}
    with (socket.create_connection(donor.get_endpoint("donor")) as connection, connection.makefile() as replies,
          closing(http.client.HTTPConnection(donor.admin_address)) as admin):
        def get_local_pages() -> int:
            connection.sendall(b"stats\r\n")
            stats = dict(line.split()[1:3] for line in iter(replies.readline, "END\n"))
            return int(int(stats["memtide_local_bytes"]) // status["page_bytes"])

        initial_pages = get_local_pages()
        admin.connect()
        start_time = time.monotonic()
        # Unlike `recall`, a drain without notice does not lend the pages again during the measurement.
        admin.request("POST", "/v1/drain", json.dumps({"notice": "0s"}), headers)
        times = []
        for page_count in (initial_pages + 1, status["total_pages"]):
            while get_local_pages() < page_count:
                assert time.monotonic() < start_time + 30, f"the donor has {get_local_pages()} pages after 30 s"
            times.append(time.monotonic() - start_time)
    return times


def start_load(fleet: FaultFleet, servers: list[Server], page_count: int, **options: object) -> HistoryRun:
    """Fills nine tenths of `page_count` pages of each server, and then reads them."""
    return HistoryRun(*map(get_first_endpoint, servers), cache_aside=True, preload=True, report_interval="1s",
                      keys=page_count * VALUES_PER_PAGE * 9 // 10,
                      value_bytes=fleet.page_bytes // (VALUES_PER_PAGE + 1), **options)


def run_storm(fleet: FaultFleet, donor: Server, borrowers: list[Server]) -> None:
    lent_pages = donor.get_status()["lent_pages"]
    with ExitStack() as donor_load:
        with ExitStack() as faults:
            with fleet.suspend_ledger_polling():
                for position, server in enumerate(borrowers[::10]):
                    inject = injections.pause_server if position % 2 == 0 else injections.block_both_ways
                    faults.enter_context(inject(fleet, server))
                first_seconds, all_seconds = time_recall(donor)
            print(f"Recall of {lent_pages} pages of {fleet.page_bytes} bytes: the first is usable after "
                  f"{first_seconds * 1000:.1f} ms, and all after {all_seconds * 1000:.1f} ms")
            # The donor overwrites recalled pages while the impaired borrowers still hold leases on them.
            donor_history = donor_load.enter_context(start_load(fleet, [donor], lent_pages))
            time.sleep(2)
        print(f"Ownership is exact {fleet.measure_recovery():.2f} s after healing")
        wait_until(lambda: donor_history.get_window().counts["hits"] > lent_pages, "the donor's reads", timeout=300)


def measure_storm(fleet: FaultFleet, lent_pages: int, borrower_count: int) -> None:
    lease_pages = math.ceil(lent_pages / borrower_count)
    donor_pages = lease_pages * borrower_count + DONOR_FLOOR_PAGES
    donor = fleet.add_proxied_server(fleet.make_tenant("donor", donor_pages, DONOR_FLOOR_PAGES), worker_threads=4)
    tenant = fleet.make_tenant("carts", BORROWER_PAGES, BORROWER_PAGES)
    tenant["max_remote"] = fleet.format_pages(lease_pages)
    borrowers = [fleet.add_proxied_server(tenant, worker_threads=1) for _ in range(borrower_count)]
    fleet.start()
    wait_until(lambda: donor.get_resident_bytes() >= donor_pages * fleet.page_bytes, "the donor's pool to be resident",
               timeout=600)
    for server in borrowers:
        server.run_command("reserve", "--node", server.name, "carts", fleet.format_pages(BORROWER_PAGES + lease_pages),
                           "--for", "1h")
    with start_load(fleet, borrowers, lease_pages, clients=1, pipeline=1, rate=REQUESTS_PER_SECOND) as history:
        hit_count = 5 * REQUESTS_PER_SECOND * borrower_count
        wait_until(lambda: history.get_window().counts["hits"] > hit_count, "the borrowers' reads", timeout=300)
        wait_until(lambda: donor.get_status()["lent_pages"] >= lent_pages, f"{lent_pages} lent pages")
        window = history.get_window(time.monotonic() - 2)
        assert window.get_remote_share() > 0.5, "the borrowers are not reading from the donor"
        print(f"Before the recall: hit ratio {window.get_hit_ratio():.1%}, remote {window.get_remote_share():.1%}")
        run_storm(fleet, donor, borrowers)
    print(f"No violation in {history.get_window().counts['operations']:,} operations of the borrowers")


def measure_reclaim_storm() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--page-kib", type=int, default=64, help="page size; 1024 needs about 50 GiB of memory")
    parser.add_argument("--pages", type=int, default=40_960, help="pages to recall")
    parser.add_argument("--borrowers", type=int, default=200, help="borrowing servers")
    arguments = parser.parse_args()
    with (tempfile.TemporaryDirectory() as directory,
          FaultFleet(Path(directory), arguments.page_kib * 1024, injected_latency=READ_LATENCY) as fleet):
        measure_storm(fleet, arguments.pages, arguments.borrowers)


if __name__ == "__main__":
    measure_reclaim_storm()
