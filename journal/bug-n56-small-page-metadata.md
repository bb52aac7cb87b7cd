# N56: the metadata of small pages exceeds 2% of the pool (open)

Found by a developer (a model), while tracing the rest of R8.

**Symptom.** A full pool of 2,064 MiB in pages of 16 KiB, with `max_buffered` of 4 MiB for both tenants, had 2,160 MiB resident
against a budget of 2,137 MiB. 898d004 had 2,153 MiB. The default page size is not affected.

**Cause.** A segment is at most one page, and its metadata and the tables of pages take about 600 B whatever the size. That is
3.7% of 16 KiB.

**Fix.** Only in part. The check against the memory limits now counts at least 1 KiB for each page, so that a limit which the
server has accepted does not end it. Another order of their fields made `Segment` 256 B instead of 320, and `Chain` 176 B instead of 184. The `SlotAllocator` keeps its pages in a
B-tree, since its hash table was up to half empty; each opened or freed segment pays a few lookups in it, which were not timed. A full pool of 4 GiB then had 4,276 MiB resident, not 4,315.

**What remains.** With one value in each page, the test measures 655 B for each page (before: 743), and 2% allows 327. By a heap profile, those are the segment, the value's
chain, about 40 B each in the `SlotAllocator` and the `SegmentOrder`, and smaller tables. Meeting 2% needs segments that span pages, which was not attempted. Leaving slots unused, as for
dictionaries, frees nothing, since the whole pool is resident. Discarding those pages would evict items that fit today.

**Test.** `test_small_pages.py::test_metadata_of_small_pages_is_within_two_percent_of_the_pool`, expected to fail, and
`ConfigTest.TheMetadataOfSmallPagesMustFitTheMemoryLimit`.
