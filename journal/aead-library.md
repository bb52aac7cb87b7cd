# The library that encrypts records

## Problem

Encryption was 32% of the thread that fills borrowed memory, and a remote hit decrypts one record. Debian's OpenSSL 3.0 has no
VAES code for GCM, and its EVP interface adds about 200 ns to each message.

## Options

AES-256-GCM with a reused key schedule. Thread CPU time in ns for one encryption, range of three alternating runs on a shared AMD EPYC with
VAES and AVX-512, measured in a loop that does nothing else.

| Library (Debian 12) | 256 B | 2 KiB | 16 KiB | 256 B, 6 threads |
| --- | --- | --- | --- | --- |
| OpenSSL 3.0 | 240-384 | 622-1,187 | 3,966-5,480 | 311-406 |
| libsodium | 177-210 | 1,075-1,257 | 8,160-8,528 | 175-183 |
| Nettle | 166-213 | 1,062-1,080 | 8,750-10,428 | 165-168 |
| libgcrypt | 110-157 | 471-514 | 3,407-4,836 | 132-219 |
| libipsec-mb 1.3 | 56-58 | 169-223 | 897-1,186 | 81-162 |
| libipsec-mb, decrypting a header first | 74-87 | 193-216 | 937-1,580 | 113-180 |

libipsec-mb is chosen. It exists only for x86-64, and Debian builds it without its emulation of AES-NI, which the default processor model of
some hypervisors lacks. So OpenSSL stays for other processors, behind `AesGcm`. The choice is made at run time, so one build tests both and compares their
bytes. libgcrypt alone would have needed no second implementation, but takes 2 to 4 times as long as libipsec-mb, and also needs a context for each thread.

## Findings

- libipsec-mb's key schedule is constant, so it needs no context for each thread.
- Its short messages cost up to 100 ns more with 6 threads. The library has one global `imb_errno`, which is the likely cause; that was not confirmed.
- Its SSE, AVX, AVX2 and AVX-512 code gave equal tags for every length from 4 to 3,999 bytes, and touched no byte outside buffers that were
  placed against inaccessible pages. The sanitizers cannot see into it, so that was checked separately.
- A check of nonces that intercepts OpenSSL would now pass without seeing a record. `tests/faults/histories/test_nonce_reuse.py` intercepts libipsec-mb,
  and fails if it sees too few encryptions. The mutation "sequence in the nonce" proves that it can fail.
- The build for arm64 was not run.
