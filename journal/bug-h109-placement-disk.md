# H109: the placement file blocked reloads, SIGTERM and moves

Found by an independent tester (a model).

**Symptom.** With a stalled disk, a server that learned of a move took no more reloads or signals. With a full one, a move after an upgrade never ended.

**Cause.** The main thread wrote the file under the mutex of reloads. An abort repeated the erasure of its record until it succeeded.

**Fix.** A thread of its own writes each file, and callers share one wait of 5 s. An abort withdraws the move in the directory, so any server's disk can record it, and it waits for none without a bound.

**Test.** `test_placement_disk.py`.

**Cost.** Two threads. If an abort reaches no disk at all and the source then crashes, the shard goes to the destination, empty, or `audit` names it as missing.
