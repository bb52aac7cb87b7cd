# N282: a moved tenant silently lost the items in its neighbors' pages

A known issue of 0.4.0, from an independent check of moves (by a model). A tenant that held more local pages than its size arrived whole, and then evicted the excess.

## Cause

The destination shrank the tenant to its size with a reload's notice, whether or not other memory could take its items, and the command had returned by then.

## Fix

- The excess gets the notice of a drain, so that replacements have a minute to appear. A reload that needs memory restores the short notice.
- `move` and `evacuate` refuse a tenant whose live bytes exceed its size, its borrowed pages, the destination's idle pages and what `max_remote` lets it borrow. `--force` overrides that.
- They count what it evicts nevertheless, and exit with 1.

The forecast refuses only a certain loss. A neighbor that holds the moving tenant's pages and may not borrow loses them too. That is counted and not refused,
since the status does not say whose pages a tenant holds.

## Cost

A script that moves such a tenant needs `--force`. The destination holds the excess for up to a minute.

## Tests

`test_move_that_would_lose_the_items_in_gained_pages_is_refused_unless_forced` replaces the expected failure. `TheGainedPagesOfAnArrivedTenant*` covers the notice.
