# Warming from a live cache, and dumps

## Problem

A migration from memcached emptied the shard: in the benchmark below, a cold start costs 471,105 database reads. A copy must never
bring back an old value, on either side, through evictions, crashes, upgrades and a source that fails.

## The order of a write

| Option | Outcome |
| --- | --- |
| Execute, and hold the reply until the source confirms | Rejected. After an eviction or a crash in that interval, a read-through returns the old value, which a get may have seen replaced. It needs a table of tombstones. |
| Delete at the source, then execute | The key is in neither cache meanwhile, so a concurrent `add` succeeds and an `append` fails. |
| Fetch and delete in one round trip, then execute | A reset or an upgrade between the two replies loses the only copy. |
| **Fetch if absent, store, delete at the source, then execute** | Chosen. The source never has an outdated item, so nothing records the written keys. A write of an absent key takes two round trips. |

A waiting request has changed nothing, so an upgrade carries only [whether the cutover has passed](warm-from-check.md): the new process decodes the input again.

**Copies in flight.** A table of cancellations was the first design. It is not needed: fetches and deletes share one connection, and no reply is read while
earlier values are being stored. So a copy lands before the write that would have cancelled it, or is dropped with its connection at a failure or the end.
The background copy uses the same connection, in batches of 128 keys or 128 KiB. The cost is that a store which waits for space delays the requests behind it.

**Which thread stores.** A worker index for the warming thread would cost every tenant open segments and token bits. Sockets on a worker would
keep it in its slower poll for all tenants. So the sockets have a thread, and stores are short tasks on the last worker.
A tenant without `warm_from` tests one null pointer for each group of 64 requests; that was not measured.

## The end

- It has a file of its own. The state file is set aside when it is damaged, which here would silently revive a stale source.
- The start is recorded too. Otherwise: remove the setting while stopped, serve writes, roll the configuration back, and read old values.
- The timeout counts 10 ms ticks without a reply, so neither a pause of this process nor a slow source that keeps answering ends warming.
  500 ms survives one lost packet, which 200 ms would not, and is below the 1 s at which some clients fail over.
- A new `warm_from` empties the tenant, since its items and its deletes are unknown to the source.

## Clients that still write to the source

The natural procedure (configure, watch the copy, switch the clients) would serve every value as it was at its copy. Starting the copy only with the first request
is safe, but then an idle source cannot be copied and switched off. So the copy starts at once, and the source's `stats` are compared until the first request: any write
discards the copies. Measured on memcached 1.6.18 and 1.6.47: the counters show every command that replaces or removes a value except `md I`. The runbook therefore cuts the clients off first, and the check is only a safeguard.

## The dump

Walking segments misses or repeats items that the cleaner moves. A shard and a tag never change, so the cursor is a shard number and the remaining tags of a few shards.
Keys of remote items need the whole record, which is authenticated as one.

Measured three times, with 1,000,000 items of 700 B, one worker and loopback, beside a client that gets one key (p50 19 µs without a dump):

| Items | Dump | That client's p50 / p99 | Items listed |
| --- | --- | --- | --- |
| Local, in turns of 1 ms | 0.38 to 0.40 s | 1,030 / 1,100 µs | All |
| 87% remote | 1.42 to 1.46 s | 25 / 410 µs | All |
| memcached 1.6.18, two workers | 0.75 s | 18 / 26 µs | 8 to 79 missing |

The first row is why a turn now ends after four steps of 64 keys: on a loaded machine, that client then had a p50 of 310 to 400 µs, and the dump took 0.74 to 0.87 s.
memcached's omissions are why the background copy repeats its pass, up to three times, until one copies nothing.

## Results

Measured with `bench/warm_from.py` on a shared 32-core machine, over loopback: 1,000,000 keys of 100 to 800 B, 2,000,000 Zipf gets with 2% overwrites, and every hit checked.
The percentages are the reads beyond those of staying on memcached, as a share of a cold start's 471,105. The way back omits the keys written since the cutover.

| Size of both caches | Staying on memcached | Migration | Way back |
| --- | --- | --- | --- |
| 1 GiB, which holds all keys (three runs) | 0 reads | 0 reads | 0 reads |
| 384 MiB, so both evict (three runs) | 101,544 to 101,548 reads | 84,186 to 84,324 reads, -3.7% | 15,428 to 15,440 reads, -0.3% |

Median round trips with and without `warm_from`: a hit 11 and 10 µs, a miss 33 to 52 and 10, an overwrite 32 and 11, a set of a new key 55 and 11 to 18.

## What failed in the tests

- A relay that accepted and closed clients while its target was down gave the history checker many unanswered requests, and its search did not finish. The relay now retries.
- One run in ten had a `cas` succeed with an old token after the way back: the restarted memcached had issued that token again. The test now skips the used tokens.
- The checker's `--meta-flags-percent` assumes that a key's tokens increase, which no restart or change of server keeps. The fault tests leave it off; the unit tests cover `N` and `I`.
