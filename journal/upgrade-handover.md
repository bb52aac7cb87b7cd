# The handover of an upgrade

A restart empties a server's tenants, so patching a fleet cost its databases more than a sale. `memtide upgrade` keeps the process and replaces its program.
[tenant-manifest.md](tenant-manifest.md) has the state of the caches and the tracker, and [arena-backing.md](arena-backing.md) the pool. This entry has the procedure.
Figures are measured with `bench/upgrade.py` on 8 cores that ran nothing else, over loopback, unless they say otherwise.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How to stop the server | Each event loop blocks between two handlers (`ThreadPause`), and the save only reads. A refusal ends the pause. | An orderly shutdown and a restart in the same process: the refusal would be a second restore, which can fail too. |
| Which thread commits | The main thread | Any other would lose a signal that the main thread has just taken, and the parent-death signal. |
| The validation | A child runs the whole restore on a private mapping. It starts before the pause, so a missing or earlier program causes none. | Checking only the version: a bug in the restore would empty a whole fleet. The price is a second restore in the pause. |
| Which program | `AT_EXECFN`, whose inode, size and time must be unchanged since the validation | `/proc/self/exe` is the deleted file, and resolves a deployment's link. |
| The configuration | The texts in force, with keys, passwords and certificates, are parsed again | Reading the files would apply an unreviewed edit after the commit, and put the disk into the pause. A serialized `Config` would need a line for each future key. |
| Large values in transit | The connection keeps the id of its chain | Copying the rest into the connection needs remote reads, and a gigabyte for 1,000 stalled readers. It was half designed before the manifest offered the ids. |
| Pending writes | Connections with registered writes run until they have none, and the others are held. An attempt lasts at most 100 ms, and there are 20. | Unexecuted input does not show that a set has been superseded, so it would restore an old value. Waiting for an empty table without the hold does not end under write load. |
| The command's result | The new program answers on the command's own connection, and writes the audit line | Polling the status cannot tell two upgrades apart. |
| A failure after the commit | A second `execve` without the state | Cleaning up in the process would have to find every inherited descriptor's owner. |
| Unmapping the old pool | A child that shares the address space exits after the `execve` | The `execve` would do it in the pause. The gain was not measured by itself. |

## The pause

A server of 32 GiB with 29.8 million items of 1 KB lends and borrows 2.7 GiB each, and has 1,017 connections and 50,000 checked requests a second.

| Step (ms) | First version, 4 upgrades | The same with 310,000 values of 100 KB, 3 upgrades |
| --- | --- | --- |
| Hold the connections, and pause the threads | 0-7 | 6-8 |
| Save and write | 26-33 | 163-170 |
| Validate | 48-51 | 171-202 |
| `execve` until `main` | 6-14 | 9-12 |
| Open the transport and the front end | 5-13 | 8-9 |
| Restore the tenants | 48-58 | 178-192 |
| Restore the connections | 6-9 | 7-9 |
| Total | 156-173 | 557-585 |

The restore counts twice, so the manifest now runs in parallel parts. The first column's total was then 119 to 156 ms in 5 upgrades, and the slowest request took 163 ms.
No connection was closed, no lease changed, and 20,000 sampled items of the server and of its borrower were all there.
The second column's total was 233 to 322 ms, which misses the target of 200. These runs had replicas on, and a load of about 100 on the machine's other cores.
The manifest's entry has 73 to 79 and 134 to 175 ms from earlier runs. The cause of the difference was not established.

## What borrowers see

The `execve` resets their page connections. Their remote items were misses until a probe had succeeded, and an application takes such a miss for an empty cart.

| Version | Misses at the borrower | Reads of the demo's sale with a rolling upgrade of 8 servers, against 30,450 without |
| --- | --- | --- |
| The control thread restores the tenants, and then accepts peers | For 112-130 ms | Not run |
| The main thread restores them, while the control thread accepts | For 27-36 ms, whatever the state's size | +0.9%, +1.3% |
| The old sockets close at the `execve`, and the front end opens off the control thread | No visible gain on a busy machine: 14-37 ms of suspicion, against 14-32 | Not run |
| The lender first sends a notice, after which gets wait as mutations do | None in 5 upgrades | -0.4%, 0.0%, 0.0%, -0.1% |

The wrong guess was that a faster start would be enough: loading the program alone takes about as long as the shortest read deadline.
On a machine with 3 to 6 runnable threads for each core, pauses of 50 to 750 ms made connections late, so they shed gets: +0.0%, +1.6% and +3.6%.
A fourth run there had 24,377 failed gets. It had the bug below, and its cause was not established.

## The descriptor that was closed twice

`read_handover` took its file as a by-value parameter, in `read_handover(std::move(file)).and_then(start the server)`. The caller destroys such a parameter at the
end of the whole expression. By then the new program had closed all descriptors that it did not inherit by name, this one included, and had reused the number.
The second close hit whatever had it. That gave one hang at an exit, and under random pauses an abort, a control thread that never woke, and a reply on
another connection. Dozens of undisturbed runs had passed. Reading the shutdown path for the hang found nothing; the abort's `close: Bad file descriptor` did.
`HandoverFileTest.IsClosedBeforeItsStateIsUsed` covers it, and 70 runs of the process tests under random pauses then passed.

## Faults

`upgrade.interrupted_upgrades` killed, paused or cut off the server or its peer in each of 120 upgrades, of which 100 finished. The history of 3.3 million operations
had no violation, and ownership was exact afterwards.

## Not done

- The packaged unit has not been run under systemd itself. The process keeps its id, and `OOMPolicy=continue` keeps a killed validator from stopping the service.
- Keep-alive connections of the admin interface are closed, and TLS session tickets end.
