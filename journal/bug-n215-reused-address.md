# N215: a new server at a retired one's address ignores its own table (open)

Found by an independent tester (a model), in a review of [the shard directory](shard-directory.md).

**Symptom.** It took the retired server's shard name, and that shard had moved.

**Cause.** [The fix of W106](bug-w106-renamed-source.md) could not tell a replacement from a new server.

**A fix that was undone.** `forget` ended the takeover of the server's shard names. Another independent tester (a model) then got old values in three ways: a replacement after `forget`, a second replacement
after `forget` of the first name, and one after a refused `forget`. Each served a second shard at the moved shard's old address, and `audit` exited with 0.

The two cases have the same address, file and empty disk, so only the operator can tell them apart. A tenant that does not start is the lesser harm. Another port makes the table a new shard.

**Tests.** `test_replacement_of_a_forgotten_source_serves_no_second_shard`. `test_new_server_at_the_address_of_a_forgotten_one_starts_a_new_shard` is expected to fail.
