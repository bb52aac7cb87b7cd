# B14: the members' records misled `audit`

**Found by** an independent tester (a model), in four forms.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Servers that stopped together counted as dead | A leaving server told only a few members, which were stopping too | It tells every member |
| A forgotten server returned after a restart of the fleet | State files had no tombstones, so one older file won | `forgotten_members` in the state file |
| A server that moved to another fleet brought its old members, and `forget` refused them | Members were restored whenever the peer address was unchanged | They are dropped if no seed was a seed or a member before, or if a seed and the cluster key are both new. `forget` accepts a running server that neither gossips with this fleet nor lists the asked server |
| A stopped seed counted as "no seed" after a restart, if `seeds` spelled it unlike its advertised address | The learned alias was not saved | `seeds` in the state file |

These fields and `key_fingerprints` are optional, and the file stays at version 1.

**Options not taken.** The seeds alone, which were the first fix, missed a move that kept one old seed. The key alone misses fleets with
one key, and a fleet that restarts with a new key would lose its dead members. Restoring tombstones with their versions would let an old file hide a live
member until that refutes it, so they have version 0 like all restored records.

**Limits.** A move that starts from a file of 0.2.0 still brings the members; `forget` now removes them. A server with one key and seeds
in two fleets joins them into one. If a forgotten server
returns and dies while another is stopped, and the whole fleet then restarts, the stopped server's tombstone hides that death. A fleet
that restarts as a whole with new names for all seeds forgets its dead members.

**Cost.** A stop sends one datagram to each member.

**Tests.** In tests/cli/test_membership.py: `test_an_old_state_file_does_not_bring_back_a_forgotten_server`,
`test_a_server_that_moves_to_another_fleet_drops_its_saved_members`, `test_a_running_server_of_another_fleet_can_be_forgotten` and
`test_a_stopped_seed_with_an_alias_is_not_unreachable_after_a_restart`. The first form's is in tests/cluster/gossip_test.cpp.
