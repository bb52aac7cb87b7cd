# n18: `hotkeys` printed another tenant's keys

Found by an independent tester (a model).

**Symptom.** A shard listened on 127.0.0.1:11211 of another machine. The command connected to that port of its own machine, and
printed the keys of the tenant there. It would have sent the password there too.

**Cause.** Only a wildcard in a shard's `listen` was replaced by its server's host.

**Fix.** A shard on loopback is asked only if its server's admin address belongs to this machine. Otherwise the command says where
to run it, and exits with 2.

**Test.** `test_does_not_ask_this_machine_for_a_loopback_shard_of_another`
