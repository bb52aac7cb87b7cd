# W101: a partition during a move gave the shard two homes, if its source once had another address

Found by an independent tester (a model).

**Symptom.** Both servers served, a get returned an old value, and after the healing all items were discarded.

**Cause.** Gossip forgets the record of a server's earlier address. The destination matched forgotten records by name, took the source for retired, and started the shard.

**Fix.** A source counts as forgotten only if no record of its name is left. The destination asks it at its present address, and [never starts the shard by itself](bug-w102-retired-source.md).

**Rejected.** Deciding from the directory whenever the source is unreachable. The destination would start empty, although the source's own verdict lets it keep the items.

**Test.** `test_destination_waits_for_a_source_whose_earlier_address_is_forgotten`. With the fix undone by `faults.mutation_check`, that test and `test_placement_campaign.py` fail.

**Cost.** None.
