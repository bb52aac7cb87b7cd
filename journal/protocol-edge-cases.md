# Refused values, expiry and the meta flags

The references were memcached's `doc/protocol.txt` of December 2026 and Debian's memcached 1.6.18 as a black box.
conda-forge had no newer build, so behaviour that neither of the two shows is a decision and not a comparison.

## A value is never executed

`set a 0 1.5 13|delete victim|` deleted `victim`, as it does on memcached. Skipping the stated length fixes that line but
not its siblings:

| Sibling | Why skipping is not enough | Now |
| --- | --- | --- |
| `set a 0 0 2 19`, from the key `a 0` | It parses: memcached ignores a fifth argument. The length is read as 2. | A number after the length closes the connection |
| A length in characters, not bytes | `bad data chunk`, and the rest of the value runs | Closes |
| A refused line with a wrong length | The skip ends inside the value | The skip verifies its CRLF |
| `SET`, `lease-set`, a binary packet on a text connection | Unknown commands have no length | Closes if the line has the form of a storage command |
| `add` or `ms` before authentication | The value could authenticate and go on | Skipped |

Options for `bad data chunk`, after which memcached keeps the connection: discarding to the end of the line still runs the
second line of a value; discarding what has arrived depends on how TCP splits the stream; allowing only reads shifts
every later reply by one, which returns another key's value. Closing is the only one that is safe. What remains
undetectable is a length that is too short and ends exactly at a CRLF inside the value: that stream is valid.

## Expiry

memcached 1.6.18 truncates an expiry to 32 signed bits, which makes pylibmc's 4294967295 negative and breaks dates after
2038. Treating only 4294967295 as negative would miss Django's other negative timeouts. The boundary is 2101-01-01: it keeps
the common "never" date 2100-01-01 valid, and covers negative timeouts of up to five years.

The clock is the wall clock at start plus `CLOCK_BOOTTIME`. Converting an absolute expiry with the wall clock of the moment
was considered. It is right after a step that corrects the server, and after a wrong step back it serves a 3 s item for
an hour. memcached's rule has the opposite fault, and clients are written for it, so memtide follows it.

## `l` without a timestamp

Records and index entries have no spare bytes.

| Option | Cost | Outcome |
| --- | --- | --- |
| A timestamp in the record | 3 to 4 bytes an item, and a write for each hit, also to remote pages | Not built |
| A table written by every hit | A shared cache line for each hit of every tenant | Not built |
| The second of the write in the CAS token, and a table of reads that starts with the tenant's first `l` | One relaxed load for each hit | Chosen |

The error is one-sided: an unknown read gives the time since the write. memcached 1.6.18 errs the same way. After a set,
3 s and a get, it answered `l3`. A token has 20 bits for each second, so a key that is written more than a million times a
second runs ahead, and its shard's other keys then report the process's age. A first version started its clock at the
first `l`, which made an item with a client's token (`E`) look fresh.

`h` is the eviction class of the index entry, which already separates read items from unread ones.

## Flags where the references disagree

| Case | protocol.txt | 1.6.18 | memtide |
| --- | --- | --- | --- |
| `ma k q N0` on a miss | Silent | `HD` | Silent |
| `ma k q v` on a hit | `VA` | Silent | Silent |
| `mg k t T500` | Unspecified | The old TTL | The old TTL |
| `mg k T90 E555` on a hit | New token | No `E`; memcached's issue 1301 reports that 1.6.44 keeps the token | Keeps the token |
| `E0` | Unspecified | No `E` | The server chooses, since 0 means "unconditional" to binary clients, `ma` and append |
