# N56: the metadata of small pages exceeds 2% of the pool (open)

Found by a developer (a model), while tracing the rest of R8.

**Symptom.** A full pool of 2,064 MiB in pages of 16 KiB, with `max_buffered` of 4 MiB for both tenants, had 2,160 MiB resident
against a budget of 2,137 MiB. 898d004 had 2,153 MiB. The default page size is not affected.

**Cause.** A segment is at most one page, and its metadata and the tables of pages take about 600 B whatever the size. That is
3.7% of 16 KiB.

**Fix.** Only in part. The check against the memory limits now counts at least 1 KiB for each page, so that a limit which the
server has accepted does not end it. Meeting 2% needs segments that span pages, or half of `Segment`'s fields gone; neither was
attempted.

**Test.** `test_small_pages.py::test_metadata_of_small_pages_is_within_two_percent_of_the_pool`, expected to fail, and
`ConfigTest.TheMetadataOfSmallPagesMustFitTheMemoryLimit`.
