# Sealed bytes skip TLS

## Problem

A remote byte passed through AES three times, and through TLS's buffers on both sides. Its record's tag already detects damage.

## Design

After the TLS handshake, each direction of a page connection is a stream of batches: a header with the requests or statuses, and then their payloads as they are.
These options were argued, not built:

| Option | Why not |
| --- | --- |
| Headers in TLS records, payloads between them | It needs a parser of records beside OpenSSL's, and keeps its cost for each record |
| A MAC over clear headers | It shows pages, generations and offsets, and encrypting 28 bytes costs no more |
| A MAC over the payloads too | A second pass over each byte. It would let an upload that was damaged on the way be repeated, which is now a miss. |
| Send from the arena, and check the fence afterwards | A page that is revoked meanwhile would leak its next owner's plaintext |
| **Headers under AES-GCM, with exported keys and a counter** (chosen) | |

- A status now precedes its bytes, so a long read is answered in parts of 256 KiB, each copied under the page's lock.
- A lender receives into the page itself, under that lock and without waiting. The range stays unreadable until the whole length has arrived, so a truncated write exposes nothing.
- The only payloads besides sealed records are the zeros of fenced reads, with which a borrower measures a link.
- A probe's reply is now verified. Any byte ended a suspicion before.
- The keys are not rotated within a connection. Headers have a few blocks each, so the bound of GCM on an attacker's advantage stays under 2^-32 for 20 years at 100,000 batches a second.

## Measured on real processes

`page_io_benchmark` on loopback, without sealing. Cells are the CPU of both sides in µs, from three alternating runs on a busy host. Each row adds to the one before.

| Change | Read of 300 B | 2 KB | 16 KB | 200 KB | Uploaded MiB |
| --- | --- | --- | --- | --- | --- |
| Before | 65 to 81 | 73 to 82 | 74 to 106 | 305 to 336 | 1,509 to 1,702 |
| No byte loop in `try_write` | 76 to 78 | 85 to 96 | 93 to 101 | 299 to 311 | 1,199 to 1,297 |
| The new pacer | 71 to 77 | 68 to 85 | 100 to 107 | 250 to 314 | 1,283 to 1,654 |
| Batches, and receiving in place | 64 to 92 | 73 to 89 | 69 to 82 | 111 to 152 | 363 to 537 |
| Bare sockets, one run | 67 | 64 | 68 | 178 | 449 to 546 |

The last row's reads include one decryption with OpenSSL. Its upload is the borrower's and the lender's time, less the encryption. Small reads cost two wake-ups, which hide every other
difference on this host. One lender takes 3.0 to 4.8 GB/s, and took 1.5 to 1.7.

A search of the machine code found no other byte loop in `src/transport`, `src/base` or `src/protocol`.

## Open

- The count of system calls for a small read is unchanged. Asio re-arms each socket with `epoll_ctl` after a wait.
