# Sealing remote records

## Problem

Release 0.1.0 uploaded records as they were, with an XXH3 checksum. A marker in keys and values showed in the peer
traffic and in the lender's memory, also after `flush_all`. `tests/faults/histories/test_sealing.py` reproduces that.

## Options

| Option | Result |
| --- | --- |
| TLS on the page connections | Not built. The lender would still hold cleartext. |
| One AEAD message for each segment | Not built. A get would have to read the whole segment to verify one record. |
| A cleartext length before each record | Not built. It shows record boundaries, and costs bytes. GCM is a stream cipher, so the opener decrypts the header first, and trusts the length only as far as the bytes that it has. |
| A stored nonce | Not built. It costs 12 bytes, and an old record at the same offset would verify. |
| One message for each record, with the nonce from the segment's sequence and the offset | Chosen. |

Segments wait for their upload in cleartext, with gaps for the tags, so local hits on them need no decryption. A
repeated upload seals the same plaintext under the same nonces, which reveals nothing new.

## Cost

The tag takes 16 bytes where the checksum took 8: 5.4% more for a record of 140 B, and 0.8% for one of 1,040 B.
Thread CPU time in ns for each record, range of three runs on a busy EPYC, OpenSSL 3.0.19:

| Record | XXH3 | Seal | Open | Seal with a new context and key schedule |
| --- | --- | --- | --- | --- |
| 140 B | 14-23 | 286-519 | 355-638 | 1,114-1,587 |
| 1,040 B | 104-114 | 780-933 | 858-985 | 1,519-1,712 |
| 64 KiB | 4,600-7,100 | 23,200-29,000 | 24,700-29,500 | 18,000-31,900 |

Reusing the context saves about 0.8 us for each record. The first plan kept the contexts in the per-thread sealer. An
idle thread would then have kept a retired key's schedule for ever, so the key owns them, one for each thread.

## The fault proxy

It corrupted pages by searching for the history tool's cleartext marker, so with encryption it would have corrupted
nothing. It now flips bits in runs of 64 bytes without a zero, on page connections only. Frames always contain zeros.
