# L118: commands that need no byte of a large value removed it at a silent lender

Found by an independent tester (a model), with `mg KEY c N30` and an `append` of 8 KB.

**Causes and fixes.** Every `mg` but a plain touch counted as needing the value. One without `v` now needs only the fields, which a chain has at home.
An `append` added a chunk only if its operand fitted a record, 1/16 of a segment, and otherwise copied the value. It now does so for an operand of up to a segment, also a streamed one.
A segment has 64 KiB in a tenant of 16 MiB, and 1 MiB from 1 GiB on.

**Open.** A longer operand still copies the value, as does one whose pieces have been demoted. Two designs were rejected on paper, since each risks a wrong value:

- Moving the upload's chunks to the item. A chunk's header names its chain and offset, the cleaner reads it without a lock, and a demoted one is encrypted.
- Staging chunks beyond the chain's end. After an abort, other bytes would get their offsets, and a reader's verified pieces are found by offset. An older program would take them for the value after a move.

**Cost.** Such an `append` copies up to a segment under its key's lock, instead of the whole value without it.

**Tests.** `LenderOutageTest.MetaGetWithoutValue*` and `LongAppend*`. `AppendBeyondASegment*` is the expected failure.
