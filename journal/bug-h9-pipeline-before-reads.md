# H9: a client that sent a long pipeline before it read hung forever

Found by an independent tester (a model): pymemcache's `set_many` of 100,000 values with replies. memcached takes a second.

Cause: the server executes nothing while its socket is not writable, and `TCP_NOTSENT_LOWAT` makes that so from 256 KiB of replies
on. The client was blocked in `send`. memcached has the same deadlock, but only once the kernel's send buffer is full.

Fix: a connection that is not writable and has at least 16 KiB of unread requests loses that limit until it is next idle. Clients that
only fail to read keep it. Buffering the replies in the process was rejected: it needs a limit too, and takes `max_buffered` from others.

Cost: such a client can hold up to `tcp_wmem` (4 MiB) of kernel memory, as with memcached. A pipeline with more replies than that
still needs a client that reads while it sends.

Test: `EndpointTest.ClientMaySendItsWholePipelineBeforeItReads`.
