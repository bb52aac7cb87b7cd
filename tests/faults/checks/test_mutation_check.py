"""mutation_check is too slow for every test run, so this checks that its edits still apply to the source."""

import pytest

from faults.mutation_check import MUTATIONS, is_unit_test, resolve_pytest_id
from support.processes import SOURCE_DIRECTORY


@pytest.mark.parametrize("mutation", MUTATIONS, ids=lambda mutation: mutation.name)
def test_mutation_matches_one_source_fragment(mutation):
    assert (SOURCE_DIRECTORY / mutation.path).read_text().count(mutation.original) == 1


def test_process_tests_of_mutations_exist():
    for test in {test for mutation in MUTATIONS for test in mutation.tests if not is_unit_test(test)}:
        path, _, name = resolve_pytest_id(SOURCE_DIRECTORY, test).partition("::")
        assert f"def {name.partition('[')[0]}" in (SOURCE_DIRECTORY / path).read_text(), test
