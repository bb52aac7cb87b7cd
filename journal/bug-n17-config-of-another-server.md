# n17: `--config FILE` acted on a server to which FILE does not belong

**Found by** an independent tester (a model). On cache-0, `drain --config cache-017.toml` drained cache-0 and exited with 0, and
`reload --dry-run` approved that file without having read it.

**Cause.** The command took only the address and the key from the file. A wildcard address becomes `localhost`.

**Fix.** Without `--admin` and `--node`, the server that answers must have the file's `name`. `reload` also compares the file's text
with that of the file which the server reads, since a candidate file with the right name was approved in the same way.

A plain comparison of names would be wrong for `reload`: if the operator changes `name` in the server's own file, the server must
reject it and raise `MemtideReloadRejected`. So `reload` first makes a dry run, and refuses only if that succeeds.

**Cost.** One more dry run in each `reload --config`. A file that serves only as a source of an address and a key needs `--node`.

**Tests.** The first three of tests/cli/test_exit_codes.py. The third guards the rejection, and also passes without the fix.
