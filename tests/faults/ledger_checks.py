"""Checks /v1/ledger documents against promises 2, 3 and 4. It shares no code with `memtide audit`."""

from collections import Counter
from collections.abc import Iterable
from typing import Any, NamedTuple

Ledger = dict[str, Any]


class Lease(NamedTuple):
    lender_incarnation: str
    page: int
    epoch: int
    borrower_incarnation: str
    tenant: str


def _get_pages(extent: dict[str, Any]) -> range:
    return range(extent["first_page"], extent["first_page"] + extent["page_count"])


def _is_lent(ledger: Ledger, extent: dict[str, Any]) -> bool:
    """A tenant that has moved to its lender keeps its lease there."""
    return bool(extent["owner_incarnation"] != ledger["incarnation"] or extent.get("leased"))


def get_lent_pages(ledger: Ledger) -> list[Lease]:
    return [
        Lease(ledger["incarnation"], page, extent["epoch"], extent["owner_incarnation"], extent["owner_tenant"])
        for extent in ledger["extents"]
        if _is_lent(ledger, extent)
        for page in _get_pages(extent)
    ]


def get_borrowed_pages(ledger: Ledger) -> list[Lease]:
    return [
        Lease(extent["lender_incarnation"], page, extent["epoch"], ledger["incarnation"], extent["tenant"])
        for extent in ledger["borrowed"]
        for page in _get_pages(extent)
    ]


def is_ownership_exact(ledgers: Iterable[Ledger]) -> bool:
    """True if the lenders and the borrowers record the same leases."""
    lent: list[Lease] = []
    borrowed: list[Lease] = []
    for ledger in ledgers:
        lent += get_lent_pages(ledger)
        borrowed += get_borrowed_pages(ledger)
    return sorted(lent) == sorted(borrowed)


class LedgerChecker:
    """Takes the snapshots of all servers, each requested after the previous one was received.

    Leases of one page start in the order of their epochs. So if a snapshot shows a lease after an earlier
    snapshot showed a later lease of that page to another server, both were held at once.
    """

    def __init__(self) -> None:
        self.snapshot_count = 0
        self._latest_leases: dict[tuple[str, int], Lease] = {}

    def check_snapshot(self, ledger: Ledger) -> None:
        self.snapshot_count += 1
        self._check_coverage(ledger)
        self._check_floors(ledger)
        borrowed = get_borrowed_pages(ledger)
        assert len({lease[:2] for lease in borrowed}) == len(borrowed), f"{ledger['node']} borrows a page twice"
        for lease in get_lent_pages(ledger) + borrowed:
            latest = self._latest_leases.setdefault(lease[:2], lease)
            if lease.epoch > latest.epoch:
                self._latest_leases[lease[:2]] = lease
            elif lease.epoch == latest.epoch:
                assert lease == latest, f"one epoch has two borrowers: {lease} and {latest}"
            else:
                is_same_server = lease.borrower_incarnation == latest.borrower_incarnation
                assert is_same_server, f"{ledger['node']} still records {lease} after {latest} began"

    @staticmethod
    def _check_coverage(ledger: Ledger) -> None:
        pages = [page for extent in ledger["extents"] for page in _get_pages(extent)]
        assert len(pages) == len(set(pages)) == ledger["total_pages"], (
            f"the extents of {ledger['node']} cover {len(set(pages))} distinct pages with {len(pages)} entries, "
            f"but total_pages is {ledger['total_pages']}"
        )

    @staticmethod
    def _check_floors(ledger: Ledger) -> None:
        local_pages: Counter[str] = Counter()
        for extent in ledger["extents"]:
            if not _is_lent(ledger, extent):
                local_pages[extent["owner_tenant"]] += extent["page_count"]
        for tenant in ledger["tenants"]:
            assert local_pages[tenant["name"]] >= tenant["floor_pages"], (
                f"tenant {tenant['name']} of {ledger['node']} has {local_pages[tenant['name']]} local pages, "
                f"below its floor of {tenant['floor_pages']}"
            )
