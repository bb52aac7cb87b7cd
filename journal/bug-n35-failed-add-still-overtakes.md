# n35: n6 again

Found by a tester (a model), on a commit between the new order of abandoned writes and the fix of n6. See bug-n6-failed-command-overtakes.md.
The tester's script passes since that fix.
