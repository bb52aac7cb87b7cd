# B107: a moving tenant counted twice, and its panel stayed behind

**Found by** an independent tester (a model), in a real browser. During the copy, `/v1/fleet` had twice the tenant's size.
An open panel then said "It is on no server that answers", also after a reload of the page.

**Cause.** The summary added every status that listed the tenant, including the destination's, which does not serve it yet. The page's URL names a server, and nothing ever changed that.

**Fix.** A shard that does not serve is counted only if no other server reports it. Two that both serve are still both counted, beside their `duplicate shard` problem.
Skipping every shard that does not serve was rejected: the tenant would vanish around the commit, and while its server waits for seeds.
`locateShard` keeps the URL's server while that has the tenant or is absent with it. Otherwise it takes the server that has the same shard, or else the tenant's first.

**Tests.** `FleetSummaryTest.*`, and `test_the_panel_follows_a_moved_shard`, with a second shard as a decoy and an old link after the source has stopped.

**Cost.** A second pass over the statuses; not measured.
