# L113, at an old address: one-shot sets deleted their keys

Found by an independent tester (a model). Of 300 clients that each sent one `set` and half-closed, many got `NOT_STORED`, and their keys were absent.

**Cause.** The forwarder reported a new connection as idle since its request had arrived. After 50 ms of waiting for its handshake, the set looked like an abandoned one.

**Fix.** It reports no such time. Its own delay is no evidence that a client has timed out.

**Cost.** That time also invalidated a lone `set` of a new connection whose retry had gone to the new address. This now races, as guarantees.md says for a retry at another address.

**Test.** `test_burst_of_one_shot_sets_*`.
