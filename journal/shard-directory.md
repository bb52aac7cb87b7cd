# The shard directory decides who serves

[Placement](tenant-placement.md) kept each move on the disks of its two servers, and spread it as a hint. Seven bugs (W101 to W107) had one cause: a server took an absence for authority.
A missing file started a shard, a missing record freed a port, and a forgotten name confirmed an arrival.

## The rules

| Rule | Mechanism |
| --- | --- |
| A move commits only once a majority has saved it | The source adds a `pending_move` to the shard's location, and the destination an entry for its port. Each waits for a majority of the seeds, or else of the members. |
| A server catches up before it answers | It merges the directories of such a majority. Until then its tenants have their memory and no sockets, so it lends, and keeps its reservations. |
| Only the source commits | It still does so in memory, inside the pause. A source that starts with a pending move of its own commits it, since the previous process may have. An abort raises the revision. |
| No entry disappears | A removed shard and a released port keep a marker. |

A pending move is a new field of the old location, so a server of 0.4.0 sees only a higher revision. It drops the field when it passes the location on, so at equal revisions the fuller one wins.
Such a server counts as an answer. So does one with another protocol or page size, which can know no move of this one.

| Rejected | Why |
| --- | --- |
| Saving the new location before the commit | A destination of 0.4.0 with the shard's table would serve it after an abort |
| A majority's write inside the pause | The pause would wait for disks and seeds |
| Starting without tenants, and adding them later | It would drop their reservations, and end their warming |
| The directory inside the placement file | A seed's answer would wait for its reloads |
| Not counting a seed with an empty disk | A new fleet has only those. The first to catch up would also make the second wait for the third. |

## What went wrong on the way

- A seed first waited only 200 ms for the answers beyond its majority. Its own disk may be the lost one, so it now waits for every seed that can answer, up to 2 s.
- A waiting server only polled, and refused a move that followed its seeds' start. It now tries again when a member joins.
- Each attempt had a resolver of its own, and so never got past the dead first address of a seed name.
- A reload returned before its record was saved, and 2 of 8 runs of an existing test lost it in a kill.
- The source announced the commit inside the pause, whose medians were then 17-22 ms against 7-16 ms for 0.4.0.
- The fault proxy could not carry the exchange, which had always failed there unnoticed.
- Twelve of 239 process tests failed at first, nine of them because they start one server while its seeds are down. So does a benchmark without trading, whose servers now have no seeds.

## What stays open

Both cases need an empty or outdated disk, a majority that has missed the move, and the informed servers unreachable.

- A seed counts itself. With three seeds, the move may be on that seed's lost disk and on a second one that is down, while the third missed it. `test_seed_without_its_files_waits_*` shows it.
  The alternative is to need both other seeds for each restart of a seed, which makes one dead seed stop the restarts of the others.
- A majority of the members need not overlap a majority of the seeds. Every server learns of a move within seconds, so this needs a partition that began about then.

A fleet with one seed, or one name for its seeds, has no second copy to wait for when that seed starts. It asks the name's addresses and three saved members, if it has any.
A single seed with an empty disk therefore serves a shard that has left it, for 1 to 2 s in a tester's runs, as in 0.4.0.

## Cost

A server does not serve while it reaches neither majority. That includes the first seed of a new fleet, and a restart in a fleet of two seeds whose other server is down.

Measured on real processes over loopback, on 4 shared CPUs: five servers, three seeds, an empty tenant. Each cell has the medians of three runs, which alternated.
The later build also has this release's other changes.

| | 0.4.0 | With the directory |
| --- | --- | --- |
| A seed's restart, until `/healthz` | 38-44 ms | 34-39 ms |
| The same, while another seed is paused | 235-241 ms | 2,022-2,031 ms |
| `memtide move` | 62-68 ms | 148-157 ms |
| Its pause | 13-20 ms | 11-15 ms |

A paused seed adds 2.3 s to a move from another seed.

## The check

`move.placement_campaign` runs nine kinds of fault in a random order on five machines, while one client reads and writes each tenant at every address that it has had.
It fails with each of seven fixes undone. A fleet of 0.4.0 with moved and removed shards was upgraded one server at a time, in three orders, with moves between old and new servers at each step, and then taken back.
Every item stayed. Until its home is upgraded, `audit` names a shard whose table was removed under 0.4.0 as missing.
