# n244: a crowd of stalled clients took more memory on starved CPUs (open in part)

Found by a loaded CI run: `test_crowd_of_clients` added 69 MiB, against its limit of 64. I could not reproduce more than 59.

**Cause.** The peak follows the number of registered writes, at about 2 KiB each: 52 MiB with 320, and 57 MiB with 2,564. Starvation causes pauses, and their rounds register the stalled uploads.
The budget counts only 96 bytes of that. The fix of W108 had added uploads whose bytes had all been read.

**Fix.** A round no longer registers an open connection that has sent nothing new of its incomplete request. Once the buffers are nearly full, a worker also uses the tenant's real count of connections.
Its estimate from its own count allowed a worker with few connections up to 24 MiB more. That is computed: I saw no such run.

**Result.** Measured on real processes, beside six busy loops on two CPUs, in seven alternating runs. The gain is within the noise, and the two changes were not measured separately.

| Build | Added MiB, median | Range |
| --- | --- | --- |
| 0.4.0 | 52.1 | 50.6 to 55.1 |
| Before | 54.7 | 52.4 to 56.5 |
| After | 53.3 | 52.1 to 58.4 |

**Not tried.** A smaller queue for a connection with one registered write, which takes about 1.2 KiB, and a smaller connection.

**Test.** None of its own, since the effect needs starved CPUs.
