# The baseline

The tag `baseline` is commit f18d829, the first that serves a flash sale from borrowed memory end to end and has the
README. Later versions are measured against it.

Measured on real processes, one run each, on a busy 32-core EPYC VM, with
`memtide-bench run WORKLOAD --sequential`. The cells are database reads relative to static memcached. No run had a wrong
value or a failed get, and every audit was exact.

| Workload | Static reads | `fleet` | `local` | `off` | Pooled | Optimum | Gain captured | Worst donor |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `demo` | 263,319 | 0.142 | 0.837 | 0.965 | 0.152 | 0.116 | 97.0% | +2.5 points |
| `traces/twitter` | 675,737 | 0.738 | 0.811 | 0.817 | 0.875 | 0.736 | 99.3% | +0.5 |
| `traces/ecommerce` | 443,981 | 0.209 | 0.675 | 0.884 | 0.235 | 0.152 | 93.2% | +5.3 |
| `tuning/donor_surge` | 698,836 | 0.451 | 0.811 | 0.938 | 0.428 | 0.353 | 85.0% | +7.2 |
| `tuning/scan` | 984,794 | 0.556 | 0.965 | 0.942 | 0.615 | 0.543 | 97.2% | +4.0 |

In `donor_surge`, the donor went from 45 to 140 MiB within 3 s of its surge. In `scan`, the scanning tenant borrowed
100 MiB of idle memory, lost it within 2 s of another tenant's sale, and ended at its floor.

The first attempt at these figures ran the systems concurrently at a load average of 80. Up to a million gets timed out,
in memcached as well, and the ratios meant nothing. An open-loop comparison needs spare cores.
