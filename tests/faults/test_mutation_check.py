"""mutation_check is too slow for every test run, so this checks that its edits still apply to the source."""

import pytest

from faults.mutation_check import MUTATIONS
from support.processes import SOURCE_DIRECTORY


@pytest.mark.parametrize("mutation", MUTATIONS, ids=lambda mutation: mutation.name)
def test_mutation_matches_one_source_fragment(mutation):
    assert (SOURCE_DIRECTORY / mutation.path).read_text().count(mutation.original) == 1
