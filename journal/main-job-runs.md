# The main job after the collapse of 813c450

## The questions

[The run of 813c450](main-job-813c450.md) collapsed on real links, although every benchmark on loopback passed. The fixes were
developed on an emulated link, which has neither real hosts' steal time nor tunnels that compete with the server for its cores.

1. On 4 machines, the smallest fleet on which the collapse repeats: do the fixes end it on real links, and what is the largest wait then?
2. On 100 machines, where each borrower has dozens of lenders of unequal speed and five of them pause together: does any get of a
   running server fail, and are the database reads at most 0.80 of those without trading on the same machines? The limit is 0.53.
