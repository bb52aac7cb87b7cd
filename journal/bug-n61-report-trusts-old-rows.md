# N61: after an upgrade, `report` advised from rows that ignore unread items

Found by an independent tester (a model).

**Symptom.** With a usage file of 0.2.0, `report` advised shrinking a tenant of 256 MiB with 180 MiB of carts to 16 MiB.

**Cause.** The fix of B4 changed what a row's need means, and old rows still counted as history.

**Fix.** A row has an optional ninth column that says whether its need includes unread items. Other rows keep their totals, but do
not count toward the `idle_age` of history that an advice needs. The file stays at version 1, and 0.2.0 ignores the column.

**Test.** `SizingReportTest.RowsThatIgnoreUnreadItemsKeepTheirTotalsAndGiveNoAdvice`
