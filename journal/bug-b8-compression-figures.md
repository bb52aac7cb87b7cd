# B8: the README's compression figures were the most favourable ones

Found by an independent tester (a model).

**Symptom.** The README gave 4.1 times memcached's items and 0.04 of its reads, without saying that these count the pool only and
the steady state only, on tenants of 1 to 24 MiB. By resident memory and over the whole sale, the same runs give 1.6 and 0.33.

**Cause.** The README repeated one column of each table in docs/compression.md.

**Fix.** It gives both figures of each pair, the tenants' sizes, and the release that was measured. The runs were not repeated.

**Test.** None: it is a statement of the manual, not a behaviour.
