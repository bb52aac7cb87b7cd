"""Cross-checks ledgers that each server saved by itself, which needs no working link between them.

Each directory has the /v1/ledger documents of one instant, and the directories are in order of time. Leases change
while the documents are read, so a mismatch or a double lease counts only if the previous directory has it too.
It prints a JSON line for each directory, and exits with 1 unless the last is exact and none has a violation.
It needs PYTHONPATH=tests.
"""

import argparse
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import combinations
from pathlib import Path
from typing import Any

from faults.ledger_checks import Lease, Ledger, LedgerChecker, get_borrowed_pages, get_lent_pages


def find_violations(ledgers: list[Ledger]) -> list[str]:
    """Checks each ledger alone, for broken floors and for pages without exactly one owner."""
    violations = []
    for ledger in ledgers:
        try:
            LedgerChecker().check_snapshot(ledger)
        except AssertionError as violation:
            violations.append(str(violation))
    return violations


def find_double_leases(borrowed: set[Lease]) -> set[tuple[Lease, Lease]]:
    leases_by_page = defaultdict(list)
    for lease in sorted(borrowed):
        leases_by_page[lease.lender_incarnation, lease.page].append(lease)
    return {pair for leases in leases_by_page.values() for pair in combinations(leases, 2)}


def count_max_borrowers(lent: set[Lease]) -> dict[str, int]:
    """Returns the most servers, and the most tenants, that borrow from one lender."""
    tenants = {(lease.lender_incarnation, lease.borrower_incarnation, lease.tenant) for lease in lent}
    servers = {tenant[:2] for tenant in tenants}
    return {"max_borrowing_servers": max(Counter(server[0] for server in servers).values(), default=0),
            "max_borrowing_tenants": max(Counter(tenant[0] for tenant in tenants).values(), default=0)}


def compare_instants(instants: Iterable[list[Ledger]]) -> Iterator[dict[str, Any]]:
    previous_mismatches: set[tuple[Lease, bool]] = set()
    previous_double_leases: set[tuple[Lease, Lease]] = set()
    for ledgers in instants:
        names = {ledger["incarnation"]: ledger["node"] for ledger in ledgers}
        lent = {lease for ledger in ledgers for lease in get_lent_pages(ledger)}
        borrowed = {lease for ledger in ledgers for lease in get_borrowed_pages(ledger)}
        one_sided = lent ^ borrowed
        # With its side, since one instant can fall into a lease's grant and the next into its return.
        mismatches = {(lease, lease in lent) for lease in one_sided
                      if lease.lender_incarnation in names and lease.borrower_incarnation in names}
        double_leases = find_double_leases(borrowed)
        yield {
            "server_count": len(ledgers),
            "leased_pages": len(lent),
            "unchecked_pages": len(one_sided) - len(mismatches),
            "new_mismatches": len(mismatches - previous_mismatches),
            "mismatches": Counter(f"{names[lease.lender_incarnation]} to {names[lease.borrower_incarnation]}"
                                  for lease, _ in mismatches & previous_mismatches),
            "violations": find_violations(ledgers) + [
                f"a page has two borrowers: {pair}" for pair in double_leases & previous_double_leases],
            **count_max_borrowers(lent),
        }
        previous_mismatches, previous_double_leases = mismatches, double_leases


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path, metavar="DIRECTORY")
    directories = parser.parse_args().directories
    if len(directories) < 2 or not all(any(directory.glob("*.json")) for directory in directories):
        parser.error("expected at least two directories, each with files named *.json")
    instants = ([json.loads(path.read_text()) for path in directory.glob("*.json")] for directory in directories)
    records = list(compare_instants(instants))
    for directory, record in zip(directories, records):
        print(json.dumps({"directory": str(directory), **record}))
    return int(bool(records[-1]["mismatches"]) or any(record["violations"] for record in records))


if __name__ == "__main__":
    sys.exit(main())
