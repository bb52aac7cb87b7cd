# S5: stalled get lines exceeded the memory budget

Found by an independent tester (a model): 14,000 connections each sent 15 KB of a multi-get.

Cause: buffers of up to 16 KiB were neither limited in number nor a reason to close a connection.

Fix: while the tenant exceeds `max_buffered`, a connection that has stalled for 250 ms within more than 1 KiB of a request is closed, the longest
stall first, and the check runs every 10 ms. Making such lines wait for a turn was rejected: healthy multi-gets would queue behind thousands of
stalled ones. The budget can be exceeded by what arrives in those 250 ms.

Test: `EndpointTest.StalledShortLinesStayWithinTheBound`.
