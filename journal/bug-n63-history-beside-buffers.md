# n63: the write history and the connections' buffers each took most of `max_buffered`

Found by a developer (a model), from reading. One client stalled within a request, another wrote 3 million keys, and 60 more stalled within lines
of 900 KB. A server whose budget is 153 MiB then had 186 MiB resident, and 134 MiB without the first client.

**Cause.** The history keeps every key since the oldest pending request, in up to 25/32 of `max_buffered`. The limits on buffers did not count it.

**Fix.** They apply to what the history leaves: the reading in small pieces, the turns of long lines, the closing of stalled clients,
and large borrowed values, but not the lookahead (n101). The history goes first, since a smaller one loses writes (n37). The same case then peaked at 147 MiB.

**Cost.** While the history is full, connections have 7/32 of `max_buffered`, so stalled ones are closed sooner. The memory for training a
dictionary is still counted apart. Other orders of the same steps still exceed the budget (n105).

**Test.** `EndpointTest.WriteHistoryCountsAgainstTheBufferBound`.
