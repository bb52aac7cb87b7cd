# n34: the rest of an abandoned pipeline overwrote newer values

Found by a tester (a model) in the new mechanism of bug-w2-abandoned-write-order.md: 265 of 4,591 random pipelines at a paused server.

Causes, both wrong guesses of mine:

- A reply ended a backlog's date, since a closed client answers it with a reset. But the read reopens the window before the reply, and a
  half-closed client sends no reset.
- Under 32 KiB nothing was taken to be held back. The congestion window holds all but 10 small segments, and the close, until the server's
  kernel acknowledges them, which it delays.

Fix: a reply ends nothing. The server acknowledges a pipeline with `TCP_QUICKACK`, before it takes a connection for open and at the end of a turn
without a reply, and bytes that are there right afterwards keep the pipeline's date.

Result: 4 of 11,624 trials of the tester's fuzzer, narrowed to the worst sizes, still gave an old value, at a load average of 75 and with BBR,
which paces. All were half-closed pipelines of 100-byte values. Their rest presumably came after the backlog delay; that was not traced. A longer
delay would lose ordinary writes instead (n36). On a real network the congestion window's rest takes a round trip, and is not recognized.

Cost: one system call and one packet for each turn without a reply, and one system call for each pipeline.

Test: `test_pipeline_that_a_window_holds_back_keeps_its_date`.
