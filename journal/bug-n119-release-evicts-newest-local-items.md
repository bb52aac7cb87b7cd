# N119: giving up borrowed pages evicted young local items

Found by a developer (a model), in a trace of the losses that remained of N72. A tenant sold its cold pages, and the cleaner evicted local items of a third of the age of those that it kept. In process,
a release of 31% of the borrowed pages took 16% of the 7,000 newest items.

**Causes.** The released pages hold the oldest segments. Their recently read items need slots in the pages that stay.

1. The cleaner made room for them by evicting the earliest remote segment, which was in a released page too and freed no usable slot.
2. Up to 32 such segments were read back without regard to space. Their survivors took the last local slots, and the cleaner then evicted local segments.
3. A page that was emptied to make room was released at once in place of another. With one slot in a page, as in a tenant of 1 GiB, no slot ever became free.

**Fix.** Room is made only in pages that stay, an evacuation waits for it, and a release leaves the reserve of free leased slots.

**Cost.** A partial release by a full tenant has only as many read-backs in flight as its reserve has slots, so it is slower on a link with a long round trip. In 2 of 4 runs on real processes, a writer still
took the last local slots a few times, which evicted 3 to 5 segments at 75% to 92% of the horizon. Any full borrower does that now and then.

That residue is not listed as a bug. It needs a tenant whose items exceed all its pages, so no item that fits is lost, and architecture.md says that such a tenant's writers evict instead of waiting
for its leased pages. Eviction by segments is also only close to LRU in any tenant: an item goes if it is due within an eighth of its age, and ages count in epochs. In process, with a writer that
never lets maintenance catch up, the youngest evicted item had this share of the age at which an exact LRU of equally many items evicts:

| | No leased pages | Three quarters leased |
| --- | --- | --- |
| Steady | 86% to 90% | 91% |
| Releasing 240 of 1,024 pages | 84% | 81% to 86% |

The 75% of the real processes did not repeat there.

**Test.** `ProtectedOrderTest.AReleaseOfTheOldestPagesEvictsNoNewItem`, which failed without the fix for both page sizes.

**A fourth cause.** A release of 1,000 slots still lost 17 of the 2,000 newest items, also without a writer. With no read-back in progress, an evacuation started even if no slot was free in either tier. Its survivors
took one of the two spare slots. The read-backs that would have freed leased slots need both, so the cleaner evicted a local segment of any age.

Such an evacuation now waits until the cleaner has freed a slot in the order of deadlines. In process, over 48 combinations of page size, value size, release, reads and writes, 12 lost 5 to 13 new items
before, and none afterwards. The number of steps stayed within 3%.

It does not wait while a writer does, or while local pages are being released. Either would take each freed slot, and the release could miss its notice. That is the residue described above.

`ProtectedOrderTest.AReleaseThatMovesRecentSegmentsEvictsNoNewItem` failed without this fix. `AReleaseOfThousandsOfOldSegmentsKeepsTheLocalTier` now allows no loss either.
