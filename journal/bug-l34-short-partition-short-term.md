# L34: a partition of 0.1 s lost every remote item under `lease_term = "200ms"`

Found by an independent tester (a model).

**Cause.** The probe's SYN was lost, so the lender stayed suspect for a second. That is longer than such a lease gives an
unreachable lender.

**Fix.** Overlapping probes: see [W1](bug-w1-silent-lender-fails-clients-over.md). The tester's script then lost 0 of 42,000 items.

**Test.** `test_lost_syn_does_not_lengthen_an_outage` in `tests/faults/lenders/test_short_outages.py`.
