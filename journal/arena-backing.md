# Anonymous memory or a memfd for the arena

## Problem

An upgrade without a cold cache needs an arena that survives `execve`, which means a `memfd`. Shared memory has no transparent huge pages
by default (`shmem_enabled = never`), and every hit is a few random accesses to the arena.

## Options

4 GiB, three alternating runs on a shared virtual machine with an AMD EPYC. A load is one of a chain of dependent reads of random cache lines.

| Backing | Populating, s for each GiB | Load, ns | Unmapping, s |
| --- | --- | --- | --- |
| Anonymous, `MADV_HUGEPAGE` (today) | 0.03 (2.12 when the host first backed the memory) | 282-298 | 0.02 |
| `memfd`, `MADV_HUGEPAGE` | 0.75-0.89 | 471-523 | 1.3-1.5 |
| `memfd`; populate each 2 MiB, then `MADV_COLLAPSE` | 2.86-3.13 | 281-307 | 0.02 |
| `memfd`; populate one 4 KiB page of each 2 MiB, then `MADV_COLLAPSE` | 0.12-0.45 | 289-295 | 0.02 |

The last row is the method to use: its loads cost what they cost today. The obvious order, populating and then collapsing, copies every byte and is
20 times slower.

## Decision

The arena stays anonymous until the handover exists, since a `memfd` alone gains nothing and has these costs, which the handover must meet:

- `RLIMIT_FSIZE` limits a `memfd`, and a server runs under `ulimit -f 0` today (`tests/server/test_system_limits.py`).
- `MADV_COLLAPSE` needs Linux 6.1. Without it a load costs 1.7 times as much, and khugepaged never repairs a collapse that failed.
- Discarding a page needs `MADV_REMOVE`, since `MADV_DONTNEED` frees no shared memory.
- The pool moves from `RssAnon` to `RssShmem`. `Server.get_resident_bytes` in the tests and the probes of `memtide-bench` would stop counting it, so their upper
  bounds could no longer fail.
