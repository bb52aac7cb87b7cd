# n202: an unread reply dropped the later writes of a closed Unix connection

Found by one failure of `test_unread_reply_does_not_drop_the_write_that_follows_it` with ASan. Repeating its case lost a `noreply` write in 21 of about 43,000 trials of ten clients each.

**Cause.** A send to a closed Unix socket fails at once, which ended the connection. The reply was held back only if a write was waiting and the close had been seen.
A turn can also end before the write for other reasons, such as its time slice. I did not trace which one occurred.

**Fix.** On a Unix socket, small replies that the client can no longer read are discarded, and the input runs to its end. None of about 43,000 trials then lost a write.
A failed send still ends a TCP connection, since a reset is how a client cancels its writes.

**Cost.** A closed Unix connection executes what its socket holds. Large unread replies still end it.

**Test.** `test_unread_reply_does_not_drop_the_writes_of_later_turns`, which fails without the fix.
