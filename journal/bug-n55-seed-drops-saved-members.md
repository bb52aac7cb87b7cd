# N55: a seed dropped its saved members after it gained another seed

Found by an independent tester (a model).

**Symptom.** A server whose only seed was itself restarted with a second seed, or with another name of itself. It no longer listed
a dead member, so `audit` exited with 0. The fix of B14 caused this.

**Cause.** The test for a move to another fleet ignored the server's own address among the seeds, so all seeds seemed new.

**Fix.** Its own names count as known seeds if it had no other seed. A first attempt counted them whenever it had been a seed. A
seed that moved to another fleet with the same key, and stayed its own seed, then joined the two fleets.

A lone seed that replaced its only name by a new alias still dropped them, since without a lookup only new names cannot be told from a
move. A lookup at the start would wait for DNS (H11). Such a seed now restores its members once its own probes have returned from all its seeds.

**Cost.** It lists no saved member until then, about 200 ms after the name has resolved.

**Tests.** In `test_membership.py`: `test_a_seed_that_gains_another_seed_keeps_its_saved_members`, and
`test_a_lone_seed_that_replaces_its_name_keeps_its_saved_members`, which failed without the second change.
