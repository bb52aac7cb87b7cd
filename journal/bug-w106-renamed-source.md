# W106: a source that was replaced under another host name served the moved shard again

Found by an independent tester (a model).

**Symptom.** A get at the old address returned overwritten values.

**Cause.** A table without `shard` took the server's name, which defaults to the host name. So the replacement ran a new shard at the old address.

**Fix.** A port's entry in the directory names its machine: the advertised peer address, or the IP address if that and the name are both the host name.
A server that has saved no directory under its name takes over the entries of its machine, and its tables keep their shards.

**Rejected.** Matching the machine at every start: where servers swap IP addresses, an established one would lose its own shard.
Listing the interfaces' addresses: a container bridge has the same one on every machine.

**Not changed.** A placement file of another name still stops the start, since it may be a copy from a running server.

**Test.** `test_replacements_under_other_names_keep_their_shards`. With the fix undone by `faults.mutation_check`, that test and `test_placement_campaign.py` fail.

**Cost.** A new server at a retired one's address ignores a table with the same tenant and port ([n215](bug-n215-reused-address.md)). It logs that.
A shard that has never moved is in no directory, so it still takes the new name. It has only one home.
