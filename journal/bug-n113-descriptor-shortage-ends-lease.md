# n113: a shortage of descriptors ended a healthy lease

A lead of an independent tester (a model), confirmed with the tests below. If the borrower or the lender could open no descriptor for 30 s,
the borrower ended the lease, and lost its items. It was a regression of the fix of [n97](bug-n97-add-refused-without-end.md).

**Cause.** Every probe without a handshake counted as evidence of a firewall.

**Fix.** The 30 s start again when a probe gets no socket, and while one has an established connection, as in the lender's accept queue.

**Cost.** For as long as such a shortage lasts, the items are unavailable and `add` is refused. The same holds behind a TCP proxy that accepts
new connections and forwards nothing. A shortage that outlasts the capacity of the lender's accept queue still looks like a firewall.

**Tests.** `LenderMonitorTest.LenderWithConnectionsInItsAcceptQueueIsNotBlocked` and `LenderMonitorTest.BorrowerWithoutDescriptorsReportsNoBlockedLender`,
which fail without the fix.
