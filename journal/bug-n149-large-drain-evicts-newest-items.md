# N149: a large drain of a full tenant evicted its newest items

Found by an independent tester (a model); a regression of N119's fix. A full tenant had its oldest 3 GiB at one lender. `drain --force` of that lender evicted about 40,000 of the newest
items, stalled writes for up to 0.7 s, and missed a notice of 30 s.

**Cause.** Since N119, the search for a remote victim skips draining segments, but a search skips at most 4,096 segments. Behind a longer run it found no victim, so no leased slot became free, and the
cleaner evicted local segments for the items that it moved. Each step also repeated those 4,096 lookups.

**Fix.** The search skips any number of leading draining segments, and keeps a cursor behind a run of 256 or more. An upload with an earlier deadline moves the cursor back. It is reset every second,
since pages can stop draining, and when the release ends.

With a notice of 60 s, the tester's script lost no young item, its longest batch of writes took 0.02 s, and the drain took 37 s instead of 50 to 61 s. With 16 KiB pages, 1 of about 3,000 sampled young
items was missing, against 47% of the newest tenth.

**Cost.** During a release, one step in each second visits the whole run.

**Test.** `ProtectedOrderTest.AReleaseOfThousandsOfOldSegmentsKeepsTheLocalTier`, which lost 240 new items without the fix. The last 13 had the fourth cause of N119, and it now loses none.
Two earlier versions passed without the fix. The released pages must also hold recent segments, which are moved and not evicted.
