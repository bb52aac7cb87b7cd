# An independent check of moves and evacuation

The runbooks were followed from the manual alone, and the commands were then disturbed on real processes. All figures are measured on one loaded machine,
once each unless a count is given. No case gave an old or foreign value, a leaked page or a hung client.

## Faults that were fixed

| Case | Before | Now |
| --- | --- | --- |
| A tenant gets a password at its new server, and moves back | The first server's table applied, so both addresses served without a password | A table whose guards differ refuses the move |
| A tenant with a public address and a password moves, and its new table has a loopback address and no guard | The old address admitted everybody | Such a tenant admits only forwarded loopback and Unix clients |
| Two evacuations run at once | One moved five tenants to the server that the other had drained for its reboot | A drained server refuses tenants |
| A tenant holds its neighbor's pages, and is evacuated to a server without tenants | 32,456 of 45,000 items remained, or 8,000 of 40,000 with a reservation. The neighbor's move then failed. | All remain |
| `move --to SOURCE` while the source awaits the confirmation | "has tenant already", exit code 0 | An error |
| `status` | It omitted servers without tenants, so also every evacuated one | It lists them |

Merging the guards of the table and of the moved settings was rejected: the next restart would apply the table alone.

### The order of an evacuation

The source was drained first, and the largest tenant left first. It shrank to its size at the destination, where nothing was idle, and the source could not lend. With 45,000 items in 220 pages and a size of 128:

| Order | Items kept | Cost |
| --- | --- | --- |
| Drain, tenant, neighbor | 32,456 | |
| Tenant, neighbor, drain | 45,000 | The excess may go back to the source and leave again, and the source's borrowers get only a reload's notice |
| Drain, neighbor, tenant | 45,000 | The excess must be uploaded within a reload's notice, even if the destination has idle memory |

The plan takes the first order if a destination has the excess idle, since no upload is needed then, and otherwise the third. With two different destinations, 110,000 of 110,000 items remained, and 310 MiB became remote.

## Open

Both have a row in the known issues, and an expected failure in `test_moved_memory.py`.

- The notice for that excess is at most 1.8 lease terms, whatever its size. With `max_remote = "0B"` and no idle memory, 2,958 of 5,000 items were evicted.
- A lender that was paused for about 3 s, with a lease term of 5 s, cost a moving tenant 5,200 of 9,000 items.

`check-config` does not read the placement file, so it accepts a table that conflicts with a received shard and stops the next start. `reload --dry-run` reports that.

## Cases that held

| Case | Result |
| --- | --- |
| 240 moves of two tenants in opposite directions, under 145,000 `incr` and as many overwrites | Every reply was exact. Afterwards each server had at most 45 descriptors, 21 threads and 11 MiB of heap. |
| 165 moves, most with a SIGTERM, a kill of both sides, an upgrade, a reload, a drain, `stop-forwarding` or a second move at a random time | One home each time. Only the end of a process lost items. |
| An evacuation whose command was killed 21 times | No item lost |
| Steady clocks 463 days ahead and 4 hours behind, with an upgrade after each of 6 moves | TTLs, CAS tokens, a delayed flush, the reservation and remote items were right |
| A full and a read-only state directory, outdated placement files, too little memory | A clear refusal, or one home once the servers had met |
| Dictionaries, values of up to 9 MB, `uid:` lists, a lender's crash after the move of a tenant with replicas | No item lost, no guard weaker |
| 30 moves with pauses and cuts, 2 of them aborted, under the nonce recorder | No reuse among 151,547 pairs of key and nonce |

## Flaky tests

`tests/move` was run with random 2 s pauses of its processes.

- `test_source_without_its_files_learns_of_the_move` failed once in 8 runs. The destination was paused, and the other seed did not know of the move yet. That seed now learns of it first, and is the source's only one.
- `interrupted_moves.py` killed servers whose tenant had a port that no test had reserved, so another process could have taken it. It now passes `--listen`.
