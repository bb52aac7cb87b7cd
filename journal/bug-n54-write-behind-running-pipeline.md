# n54: a set that followed a running pipeline, and a close, deleted its key

Found by a tester (a model). A pipelined 12 appends of borrowed keys. While they ran, B's `set k` was answered, and A then sent
`set k noreply` and closed. The key was absent in 100 of 100 trials.

**Cause.** A regression of n49's fix. It looked for held-back bytes after every turn until the pipeline had been executed, so all bytes
that arrived meanwhile got the pipeline's date.

**Fix.** The server looks once, at the end of the turn of the read. It counts the requests that it has decoded, executed or not, so a turn
that ends early still recognizes a pipeline. The tester's script then lost 0 of 100 with borrowed keys, and 1 of 100 with a local value
of 900 KB (before: 90). n49's test passed 250 of 250 runs, 12 at a time on 4 cores.

With no pause between A's pipeline and B's set, the local case still lost 82 of 100, since all of it happened within that turn. The count of
segments (n62) brought that to 1 of 100, and the borrowed case to 2. Those presumably arrive before the server has read the pipeline. Requests that
wait in one socket together share a date, since the later ones may have been held back.

**Tests.** `EndpointTest.RunningPipelineDatesNoWriteThatFollowsIt`, `InputArrivalTest.BytesOfALaterTurnAreLaterThanThePipeline`.
