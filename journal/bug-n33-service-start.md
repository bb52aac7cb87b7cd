# n33: the service could stay down, or not start without a package

**Found by** an independent tester (a model), by reading. Neither part was run under systemd.

**Causes.** With `RestartSec=1`, five failed starts reach systemd's default limit of five in 10 s, and it then stops trying. A port that
is still taken does that. `cmake --install` creates neither the user nor /etc/memtide, which the next documented steps need.

**Fix.** The unit has `StartLimitIntervalSec=0`; an invalid configuration still prevents a restart. docs/operations.md has the steps
after `cmake --install`. The document changed and not the code, because an installation into a prefix must not write outside it.

**Test.** tests/packaging/test_package.py checks the installed unit's text.
