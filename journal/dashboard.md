# The dashboard's rendering

## Problem

The first dashboard replaced each table's rows on every refresh, twice. That destroyed the focus, a click in progress and
selected text, and kept Tab on the first row. The selection lived in a variable, so links and Back lost it, and without one the
charts followed whichever tenant led the table.

## Library

Nothing is vendored, so the candidates were Debian 12's. Only the chosen one was built.

| Package | For | Against |
| --- | --- | --- |
| `libjs-vue` 2.6 | One file | 65 KB without its template compiler, which the content security policy forbids. Vue 2 is no longer maintained. |
| `node-mithril` 1.1 | One file | Depends on Node.js |
| `node-preact` 8.2 with `esbuild` | No dependencies, JSX, and a maintained upstream | A bundling step, and Debian's version has no hooks or fragments |

## What a keyed diff did not solve

A row that moves in the order is reinserted, which also drops its focus and its selection, and a row that leaves the page is
gone. So a table keeps its order while the pointer is over it, it has the keyboard's focus or its text is selected. The figures
still update. The hold does not apply to any focus, since one click would then freeze the ranking on a wall display.

## The default order

Misses put a scanning tenant first. Marginal utility is 0 for a sale as soon as it has borrowed enough, which is when an
operator looks. Capacity misses, the misses at the configured size less those at twice the memory held, are 0 for the scan and
stay high for the sale.
