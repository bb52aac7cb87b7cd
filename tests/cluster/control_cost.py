"""Measures the CPU time and the memory of a server with 262,144 pages: idle, and then lending to many borrowers."""

import argparse
import os
import tempfile
import time
from pathlib import Path

from support.fleet import Fleet, Server, make_tenant
from support.processes import wait_until

PAGE_BYTES = 16 * 1024
POOL_PAGES = 262_144
TENANT_COUNT = 8
BORROWER_PAGES = 16
MIB = 1024 * 1024


def format_pages(page_count: int) -> str:
    return f"{page_count * PAGE_BYTES}B"


def read_cpu_seconds(server: Server) -> tuple[float, float]:
    """Returns the CPU time of the control thread and of all threads."""
    assert server.process
    threads = [((task / "comm").read_text(), int((task / "schedstat").read_text().split()[0]) / 1e9)
               for task in Path(f"/proc/{server.process.pid}/task").iterdir()]
    return sum(seconds for name, seconds in threads if "control" in name), sum(seconds for _, seconds in threads)


def print_cost(label: str, server: Server, seconds: float) -> None:
    before = read_cpu_seconds(server)
    time.sleep(seconds)
    control_share, total_share = ((new - old) / seconds for new, old in zip(read_cpu_seconds(server), before))
    pool_bytes = server.get_status()["total_pages"] * PAGE_BYTES
    print(f"{label}: control thread {control_share:.2%} of a core, all threads {total_share:.2%}; "
          f"{(server.get_resident_bytes() - pool_bytes) / MIB:.1f} MiB beyond the pool and "
          f"{server.get_resident_bytes('RssFile') / MIB:.1f} MiB of shared code; "
          f"load average {os.getloadavg()[0]:.0f}", flush=True)


def measure_fleet(fleet: Fleet, arguments: argparse.Namespace) -> None:
    node = {"page_size": format_pages(1)}
    tenant_pages = POOL_PAGES // TENANT_COUNT
    tenants = [make_tenant(f"idle-{index}", format_pages(tenant_pages), floor=format_pages(tenant_pages // 8))
               for index in range(TENANT_COUNT)]
    lender = fleet.add_server("lender", *tenants, node=node | {"worker_threads": 8})
    tenant = make_tenant("carts", format_pages(BORROWER_PAGES), floor=format_pages(BORROWER_PAGES))
    borrowers = [fleet.add_server(f"borrower-{index}", tenant, node=node | {"worker_threads": 1})
                 for index in range(arguments.borrowers)]
    fleet.start()
    wait_until(lambda: lender.get_resident_bytes() >= POOL_PAGES * PAGE_BYTES, "the pool to be resident")
    time.sleep(2)
    print_cost(f"Idle with {BORROWER_PAGES} pages", borrowers[-1], arguments.seconds)
    print_cost(f"Idle with {POOL_PAGES} pages", lender, arguments.seconds)
    for server in borrowers:
        server.run_command("reserve", "--node", server.name, "carts", format_pages(BORROWER_PAGES + arguments.pages),
                           "--for", "1h")
    lent_pages = arguments.pages * len(borrowers)
    wait_until(lambda: lender.get_status()["lent_pages"] >= lent_pages, f"{lent_pages} lent pages")
    for _ in range(arguments.repeats):
        print_cost(f"Lending {lent_pages} pages to {len(borrowers)} borrowers", lender, arguments.seconds)


def measure_control_cost() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--borrowers", type=int, default=200, help="borrowing servers")
    parser.add_argument("--pages", type=int, default=205, help="pages that each borrower reserves")
    parser.add_argument("--seconds", type=float, default=10, help="duration of each measurement")
    parser.add_argument("--repeats", type=int, default=3, help="measurements while lending")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Fleet(Path(directory), prints_logs=False) as fleet:
        measure_fleet(fleet, arguments)


if __name__ == "__main__":
    measure_control_cost()
