# W112: an abandoned set beat a later one behind a remote get

Found by an independent tester (a model), with no fault.

**Cause.** A round ranked a connection by its oldest input, which was the get.

**Fix.** `InputTimes` ranks it by its last arrival. The script gives 0 of 100.

The last arrival alone would put a large abandoned write after its retry, since the window holds its end back until the server reads. So bytes after the first 16 KiB of a backlog do not count.
After a pause, `TCP_INFO` also bounds the time, because the kernel's timestamp can be that of the close. Its resolution is a tick, so the bound is two ticks late.

**Cost.** None that I could measure: 9.4, 10.5 and 10.3 µs of CPU for a single `set`, against 10.2, 10.5 and 10.7 (real processes, one CPU, alternating).

**Test.** `test_half_closed_retry_behind_an_earlier_remote_read_follows_a_closed_write`.
