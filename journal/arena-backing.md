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

The arena is a `memfd`, populated by the last method. Measured on a tenant of 4 GiB with 20 million keys, two workers and uniform requests. One binary ran with both
backings at once, and took the load in turns: 18 pairs of 0.3 s, on three pairs of processes. All of the pool was in huge pages, also after an upgrade.

| Requests | `memfd` over anonymous memory, with the standard error | Worst pair |
| --- | --- | --- |
| Multi-gets of 32 | 1.024 ± 0.016 | 0.90 |
| Single gets | 1.002 ± 0.014 | 0.92 |
| 16 pipelined sets | 0.998 ± 0.018 | 0.91 |

A first attempt started one server after the other. Its runs differed by up to 20% for the same backing, which says nothing about 3%.

| Cost of a `memfd` | Answer |
| --- | --- |
| `RLIMIT_FSIZE` limits it | Under a lower limit the arena is anonymous, and an upgrade is refused |
| `MADV_COLLAPSE` needs Linux 6.1, and fails while a request faults a page of its range in | It is tried 16 times. Without it a load costs 1.7 times as much. Each upgrade collapses the pool again. |
| `MADV_DONTNEED` frees no shared memory | `MADV_REMOVE`. The test reads the file's size in blocks, since the resident size falls either way. |
| The pool moves from `RssAnon` to `RssShmem` | The tests and `memtide-bench` add the two |

Discarded pages of a `memfd` are not marked `MADV_NOHUGEPAGE`, so a pool that grows again gets huge pages again. Only with `shmem_enabled = always` or `within_size`
could khugepaged refill a discarded page that shares 2 MiB with a used one. That was not tested.
