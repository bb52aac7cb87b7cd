# N41: a drain evicted the cold items of a tenant with a reservation

Found by `tests/faults/item_retention.py`, in 3 of 70 seeds: up to a third of a sale's items, which were older than `idle_age`.

**Cause.** A borrower returns noticed pages at once if it does not need them, and only valued items counted as a need. It so gave up the pages of cold items before the
reservation had replaced them. That rule had just replaced one that kept all reserved pages, empty ones too.

**Fix.** The used pages count as needed, as far as the reservation covers them.

**Test.** `NoticedPagesTest.AReservationKeepsThoseWithColdItemsAndReturnsEmptyOnes`.
