# n201: `move` reported a neighbor's ordinary evictions as lost items (open)

Found by an independent tester (a model), in one run. Beside a neighbor's scan, `move` exited with 1 and reported 60,316 lost items, or 241 MB in a fleet of 192 MiB. The moved tenant had all of its items.

**Probable cause, not traced.** [The count of L115](bug-l115-move-and-drain-evict-borrowers.md) includes all evictions of a tenant that was not evicting before the move and has free pages after it.

No fix was tried, and it has no test yet.
