# Continuous integration

`.ci/run` builds four times (release, ASan with UBSan, TSan, fuzzers) and runs clang-tidy on every file. All times below
are from a busy 32-core VM at a load average of 60 to 140, so they are upper bounds.

| Step | Time |
| --- | --- |
| `make package` on a fresh Debian 12, through sudo, on 8 cores | 224 s; 784 CPU seconds; the largest process had 649 MiB |
| clang-tidy on 238 files, 10 jobs | About 12 minutes |
| CTest and pytest: release, ASan | pytest took 140 s and 228 s, with 2 workers each |

The compiler's peak memory set the allowance of 1 GiB for each job.

clang-tidy is the most expensive step, because version 19 runs every check over the system headers as well. Its profile
is flat: no check took more than 4%. Eight of the slowest ones that find little are off. The builds finish before any test
starts, since a server that is starved of CPU time misses its timeouts.

## What only a second environment found

- Clang rejected three things that g++ accepts, one of them a deprecated call inside libstdc++'s `std::stable_sort`.
- `std::poisson_distribution` is not thread-safe: it calls `lgamma`, which writes `signgam`.
- As a user other than root, Chromium needs `chromium-sandbox`, and twemproxy cannot open its default log file.
- The benchmark gives memcached as much memory as memtide's processes use. Under a sanitizer that was 66 to 117 MiB
  instead of 21, so a test that expected static memcached to miss failed. It now also compares with trading off,
  and only a sanitizer build skips the comparison with static memcached.
