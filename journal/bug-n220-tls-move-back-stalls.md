# N220: moving a TLS tenant back paused it for 5 s

Found by an independent tester (a model), in 5 of 15 moves back with clients that connect for each request.

**Cause.** A forwarded TLS handshake that finished after the commit joined the frozen endpoint, which neither read nor closed it. The old address waited for that connection's return.

**Fix.** A listener without sockets drops such a stream. The source also waits for the connections that it has just admitted, before it saves them.

**Cost.** None. The tester's script now has pauses of 26 to 55 ms in 16 moves back.

**Test.** None in the suite: the handshake must end within the milliseconds between the commit and the endpoint's removal.
