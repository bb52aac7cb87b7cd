# R2: a client that fails over reads an old value when it returns (open)

Found by an independent tester (a model), by reading.

**Symptom.** A key's home server is paused or cut off. A client gives up, and writes the key to another shard. When the home
server answers again the client returns to it, and reads the value from before the failover.

**Cause.** The mapping of keys to shards exists only in the clients, and each shard is an independent cache.

**Why no server can fix it.** Take two runs. In the first, one client cannot reach shard A, and writes `k` to shard B. In the second,
another application, which maps `k` to B and keeps unrelated data under that name, writes the same bytes at the same time. A and B
receive the same input in both, since the fault may lie only between that one client and A. A must miss in the first run. So it must
miss in both, and every write to any shard must remove its key from all the others before it is acknowledged.

| Option | Why not |
| --- | --- |
| Each write invalidates its key on all other shards before its reply | The write that matters happens while a shard is unreachable. It could then be acknowledged only after that shard's lease had expired, which makes clients fail over again. Every write would cost a round trip to every shard. Clients that write each key to two shards on purpose would lose one copy at each write. |
| The same without waiting, with a queue for an absent shard | The returning client can be ahead of the queue. The shard cannot know that it must wait if only the client's path was cut. |
| A shard empties itself after a pause or an isolation | It misses the faults on the client's path, and loses every cart after a pause in which no client failed over. |
| The servers own the mapping, and forward each request to the key's home | The substitute cannot reach the home either. It must refuse the write or take over the key by consensus, which is another product. |

None of them was built. What a server can do is give clients no cause to fail over while it is healthy: see W1 and W8. The README
states the condition beside its promise, and guarantees.md says how to configure clients.

**Test.** `test_a_client_that_returns_to_a_paused_shard_reads_no_old_value`, expected to fail.
