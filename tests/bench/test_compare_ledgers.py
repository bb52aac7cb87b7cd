"""Runs bench/compare_ledgers.py on the ledgers of a lender and two borrowers."""

import json
import os
import subprocess
import sys

from support.processes import SOURCE_DIRECTORY


def make_ledger(node, page_owner=None, borrows=False, floor_pages=0):
    """The server has one page. If it borrows, it records the page of the server "lender"."""
    page = {"first_page": 0, "page_count": 1, "epoch": 1}
    return {"node": node, "incarnation": node, "total_pages": 1,
            "tenants": [{"name": "shop", "floor_pages": floor_pages}],
            "extents": [{**page, "owner_incarnation": page_owner or node, "owner_tenant": "shop"}],
            "borrowed": [{**page, "lender_incarnation": "lender", "tenant": "shop"}] if borrows else []}


def compare_ledgers(directory, *instants):
    """Returns the exit code, and the record of the last instant."""
    for index, ledgers in enumerate(instants):
        (directory / str(index)).mkdir()
        for ledger in ledgers:
            (directory / str(index) / f"{ledger['node']}.json").write_text(json.dumps(ledger))
    process = subprocess.run(
        [sys.executable, SOURCE_DIRECTORY / "bench/compare_ledgers.py", *map(str, range(len(instants)))], cwd=directory,
        env={**os.environ, "PYTHONPATH": str(SOURCE_DIRECTORY / "tests")}, stdout=subprocess.PIPE, text=True)
    return process.returncode, json.loads(process.stdout.splitlines()[-1])


EXACT = [make_ledger("lender", page_owner="a"), make_ledger("a", borrows=True), make_ledger("b")]
LEAKED = [EXACT[0], make_ledger("a"), EXACT[2]]
DOUBLE = [EXACT[0], EXACT[1], make_ledger("b", borrows=True)]


def test_a_lease_that_changes_during_one_instant_is_no_finding(tmp_path):
    exit_code, record = compare_ledgers(tmp_path, EXACT, DOUBLE)
    assert exit_code == 0
    assert record["new_mismatches"] == record["leased_pages"] == record["max_borrowing_servers"] == 1


def test_a_grant_and_then_a_return_in_progress_are_no_finding(tmp_path):
    assert compare_ledgers(tmp_path, LEAKED, [make_ledger("lender"), *EXACT[1:]])[0] == 0


def test_a_lasting_mismatch_fails(tmp_path):
    exit_code, record = compare_ledgers(tmp_path, LEAKED, LEAKED)
    assert (exit_code, record["mismatches"]) == (1, {"lender to a": 1})


def test_a_lease_without_the_other_ledger_is_unchecked(tmp_path):
    exit_code, record = compare_ledgers(tmp_path, EXACT[:1], EXACT[:1])
    assert (exit_code, record["unchecked_pages"]) == (0, 1)


def test_a_double_lease_fails_although_it_has_ended(tmp_path):
    assert compare_ledgers(tmp_path, DOUBLE, DOUBLE, EXACT)[0] == 1


def test_a_broken_floor_fails_at_once(tmp_path):
    exit_code, record = compare_ledgers(tmp_path, EXACT, [make_ledger("lender", page_owner="a", floor_pages=1)])
    assert exit_code == 1
    assert "below its floor" in record["violations"][0]
