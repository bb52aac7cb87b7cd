# N212: a replaced seed was its own majority, if one name had all seeds

Found by an independent tester (a model), in a review of [the shard directory](shard-directory.md).

**Symptom.** It served a shard that had left it for 5 to 35 s, while all seeds ran.

**Cause.** The name counted as one seed, and its first address was the server's own. That exchange also ended the search for a first peer.

**Fix.** A start and a move try every address of a seed's name, and wait for them for up to 2 s. An exchange with itself no longer ends that search.
The addresses still count as one seed, since they may be those of one server, of which some are unreachable. So [a single seed or name](shard-directory.md#what-stays-open) stays weaker than three.

**Test.** `test_replaced_seed_asks_every_address_of_the_seeds_name`. The tester's script holds.

**Cost.** One exchange for each address.
