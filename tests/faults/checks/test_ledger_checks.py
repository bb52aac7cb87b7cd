"""The ledger checks reject each kind of broken ownership."""

import pytest

from faults.ledger_checks import LedgerChecker, is_ownership_exact


def make_extent(first_page, page_count, owner, epoch=1):
    return {"first_page": first_page, "page_count": page_count, "epoch": epoch,
            "owner_incarnation": owner, "owner_tenant": "carts"}


def make_lender(*extents):
    return {"node": "lender", "incarnation": "lender", "total_pages": 10, "extents": extents, "borrowed": [],
            "tenants": [{"name": "carts", "floor_pages": 4}]}


def make_borrower(name, first_page, page_count, epoch):
    extent = {"first_page": first_page, "page_count": page_count, "epoch": epoch,
              "lender_incarnation": "lender", "tenant": "carts"}
    return {"node": name, "incarnation": name, "total_pages": 0, "extents": [], "borrowed": [extent], "tenants": []}


LENDER = make_lender(make_extent(0, 4, "lender"), make_extent(4, 6, "a"))


def check_snapshots(*ledgers):
    checker = LedgerChecker()
    for ledger in ledgers:
        checker.check_snapshot(ledger)
    return checker.snapshot_count


def test_accepts_successive_leases():
    assert check_snapshots(LENDER, make_borrower("a", 4, 6, 1), make_borrower("b", 4, 6, 2)) == 3


@pytest.mark.parametrize("ledgers, message", [
    ([make_borrower("b", 9, 1, 2), make_borrower("a", 4, 6, 1)], "still records"),
    ([LENDER, make_borrower("b", 9, 1, 1)], "two borrowers"),
    ([make_lender(make_extent(0, 3, "lender"), make_extent(3, 7, "a"))], "below its floor"),
    ([make_lender(make_extent(0, 9, "lender"))], "total_pages"),
    ([make_lender(make_extent(0, 5, "lender"), make_extent(4, 5, "a"))], "total_pages"),
])
def test_rejects_violation(ledgers, message):
    with pytest.raises(AssertionError, match=message):
        check_snapshots(*ledgers)


def test_exact_ownership_requires_both_records():
    assert is_ownership_exact([LENDER, make_borrower("a", 4, 6, 1)])
    assert not is_ownership_exact([LENDER, make_borrower("a", 4, 5, 1)])
    assert not is_ownership_exact([LENDER, make_borrower("a", 3, 7, 1)])
