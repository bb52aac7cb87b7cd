# N131: a short burst took another tenant's items for pages that it never filled

Suspected in T1's test of a full link, and reproduced by a developer (a model).

**Symptom.** One tenant held 234 MiB of unread carts on credit, and 41 MiB were idle. Another stored 20 MiB at full speed, which needed 13 pages.
It borrowed 128, and the first lost 4,231 of 14,155 carts. The same writes at 6 MB/s cost none.

**Cause.** A tenant buys half a second of its present fill rate ahead, and all those pages claimed a fair share of credit.

**Fix.** The claim covers a lead of only the tenant's growth in about the last second, plus the usual margin. The rest of the lead takes idle pages.
An owner's recalls and bids for measured hits are unchanged. A first version without the margin slowed a sale's start enough to fail
`SaleTakesMemoryFromAScan`.

**Cost.** Where nothing is idle, a fast fill gets its share of credit later in its first half second. A burst can still take 1.5 times its size ahead.

**Test.** `ShortBurstTakesNoItemsForItsLead`, which failed without the fix. On real processes no cart was lost in two runs.
