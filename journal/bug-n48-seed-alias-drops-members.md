# n48: a seed that names itself by an alias dropped its saved members

Found by an independent tester (a model).

**Symptom.** With `seeds = ["localhost:7400"]` and the peer address 127.0.0.1:7400, the seed forgot a dead server at each restart,
and `audit` then said "exact".

**Cause.** The fix of B14 drops the members if all seeds are new. It left out only the literal spelling of the server's own
address, and took any seed that had answered as this server for a new one.

**Fix.** A saved seed at which only this server has answered is left out too. Any other saved seed counts as retained.

**Test.** `test_a_seed_that_names_itself_by_an_alias_keeps_its_saved_members`
