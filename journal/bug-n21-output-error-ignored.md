# n21: commands exited with 0 when their output could not be written

**Found by** an independent tester (a model): `memtide report --csv > FILE` on a full disk wrote nothing and exited with 0.

**Cause.** Nothing checked `std::cout`.

**Fix.** `print_text` reports the first failure, and `main` turns an exit code of 0 into 2. `top` stops. Throwing from `print_text`
would be shorter, but could end `reserve` between two shards.

**Test.** `test_unwritable_output_is_an_error` in tests/cli/test_exit_codes.py.
