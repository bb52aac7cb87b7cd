# B17: the exit code for an unreachable server, and a log text

Found by an independent tester (a model). `drain`, `recall` and `reload` exited with 1 if the server of `--node` was down. A mismatch of page sizes logged another text than the documented one.

**Cause.** A failed request and a refused one were the same error. Gossip had its own message for the mismatch.

**Fix.** The commands read the selected server's status first, and exit with 2 if that fails, or if they lose the server while following a
drain. Gossip logs `page_size differs`. It costs one request.

**Test.** `test_commands_exit_with_2_if_the_selected_server_is_unreachable`.
