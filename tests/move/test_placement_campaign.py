"""One round of move.placement_campaign."""

import pytest

from move.placement_campaign import run_campaign


@pytest.mark.own_network
@pytest.mark.starts_first
def test_a_shard_has_one_home_and_an_address_one_tenant(tmp_path):
    counts = run_campaign(tmp_path, seed=1)
    assert counts["interrupted_moves"] == 3 and counts["missing_shards"] > 0 and counts["hits"] > 100
