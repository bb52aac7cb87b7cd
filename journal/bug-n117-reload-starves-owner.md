# N117: a reload took the pages that an owner had recalled

Found by an independent tester (a model).

**Symptom.** A sale held a server's spare pages. While a reload shrank one tenant or raised its floor, another one lost up to 39% of
carts that fit its size. A reload to `mode = "off"` lost 15%.

**Cause.** Each returned page went to unmet floors and to the kernel first, so an owner's recalls only paid off the reload. A local
holder's pages under a reload's notice had no receiver at all. In mode `off`, no plan ended a notice early.

**Fix.** A recalled page goes to its receiver first, up to that tenant's size, and the reload takes another. An owner that cannot wait
gets a neighbor's pages under a reload's notice, also in mode `off`, and a neighbor vacates a tenant's pages before a reload's.

**Cost.** The pages that replace an owner's have a new notice, so a reload can take one `lease_term` longer after the owner's last recall.

**Test.** `ReloadingOwnerTest`. Its four cases with a remote sale failed without the fix. Those with a local sale passed, and only
the tester's script showed that loss.
