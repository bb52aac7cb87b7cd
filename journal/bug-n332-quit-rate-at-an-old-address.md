# N332: an old address passes one `quit` for each round trip (open)

Found by an independent tester (a model). At 600 short connections a second that end with `quit`, and a round trip of 2 ms to the home, the old address's clients time out. With 0.4.0, none succeeded after 3 s either.

**Cause.** A request waits for the delivery of each close that has arrived before it. That includes the last bytes of another closed connection, so closes with bytes pass one at a time.

**Options.** None was built, since each trades a right answer for speed.

| Option | Why not |
| --- | --- |
| Release closes that arrive close together in parallel | Two `noreply` writes of one key, each followed by its close, would race. The manual promises their order. |
| Recognize `quit` | The forwarder has no parser: those bytes can be a value, and TLS hides them |
| Tell the home the order of the closes | It needs a new message, and the home must hold connections for a forwarder that can die |

**Test.** `test_clients_that_quit_*`, expected to fail.
