"""No acknowledged item is lost while its tenant's live data fits the floor."""

from faults.item_retention import RetentionHistory


def test_random_history_loses_nothing(fleet):
    RetentionHistory(fleet, seed=1).run_steps(11)
