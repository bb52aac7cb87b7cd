# Overwriting a record in place

Problem: a pipelined `incr` cost more CPU than memcached's (0.88), since each one appended a record, changed the index and left garbage. Zipf sets spent a quarter to a half of
their CPU in the cleaner. But a hit takes no lock, and its reply refers to the record's bytes until its read section ends.

## Options

| Option | Why not |
| --- | --- |
| A sequence lock: readers copy, and validate | Results are views that are encoded later, in runs, or sent from the log. Every reader would need a copy or a rollback. |
| A record is mutable while its index entry is unread | A first reader's compare-and-swap races with a writer that has checked the entry, and the cleaner can store an older history again. Counters that have been read would never qualify. |
| A bit in the record's extension, which earlier programs ignore | 3 bytes for each such record |
| **A bit in the header, which the first reader clears** | Chosen. It needs format version 2, since an earlier program would take the bit for a part of the length. |

A `set`, `incr` or `decr` that leaves its entry's history and epoch unchanged writes a *mutable* record, and the next one with the same layout overwrites it under the key's lock.
Any other lookup takes the lock and *freezes* the record, for good. So a key that is mostly read pays one lock after a write, and nothing else changes for readers.

Only records of open client segments are overwritten. Maintenance reads only complete segments, whose grace period covers the overwrite as it covers an append. So the compressor,
the expiry scan, the move of a slot and the copy of a moving tenant needed no change. The cleaner freezes its copies, so no byte of an encrypted segment changes.

## Results

Measured on real processes on an idle EPYC VM, with the cases of the peer comparison: keys per CPU second against 81ed5efb, median and range of 7 alternating runs.

| Build | 16 `incr` | 16 sets, uniform | 16 sets, Zipf |
| --- | --- | --- | --- |
| Without store stalls ([data-path-tuning.md](data-path-tuning.md#sixth-pass)) | 1.08 (1.01-1.37) | 0.95 (0.77-1.10) | 1.04 (0.66-1.11) |
| **Also in place, in open segments** | 1.27 (1.05-1.66) | 0.93 (0.85-1.18) | 0.98 (0.82-1.44) |
| Also in complete segments (unsafe: an upper bound) | 1.26 (0.83-1.61) | 1.02 (0.85-1.35) | 1.23 (0.83-1.56) |

By itself, the overwrite gains 1.18 on `incr`. On Zipf sets it gained 1.06 (1.02-1.11) on a loaded Xeon VM, where the unsafe variant had 1.15 (1.11-1.16), and with the stalls' removal 1.15 and 1.19 in a
tenant of 1 GiB on 1 and 2 workers. `set` shares all of its code with `incr`, and so stays.

I expected the unsafe variant to remove most of the cleaning. The cleaner's share stayed at 57%, against 58%: an overwrite in place leaves no garbage, but the garbage of hot keys was the cheap kind,
since it fills segments that are almost dead. The cost is in the keys that are written again only after a long time. That variant would also have to exclude the compressor, the move of a slot and the
copy of a tenant, and was not kept.

## Checks

`ConcurrentOverwriteTest` races sets, increments, `cas` and gets with maintenance. The history checker found nothing with 100 keys of equal size, 6 clients and pipelines of 16, with and without flushes and abandoned
writes, in release and TSan builds. Clang instruments an atomic store even under `no_sanitize_thread`, so under TSan the freeze is a volatile store with an annotation.
