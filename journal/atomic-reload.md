# Reloads that apply whole

## Problem

A reload checked each new address with a trial bind, applied the tracker's settings, and then moved each listener.
A port that the server held already could not be tried, so the check replaced it with port 0. A move from
`127.0.0.1:P` to a busy `127.0.0.2:P` therefore passed the check and failed in the last step, which only logged a
warning and retried each second. The tenant kept its old password, because its policy was replaced after its listener.
With two such tenants the code took the failures for an exchange of ports, and closed both listeners.

The same steps had a gap for any address: another process could take it between the trial and the real bind. A new
tenant on a removed tenant's port also listened only after the reload had reported success.

## Options

| Option | Outcome |
| --- | --- |
| A better trial bind | Keeps the gap, and cannot try a wildcard while the server holds a specific address of that port. Not built. |
| Apply, and roll back on failure | A removed tenant cannot be brought back. Not built. |
| Open all sockets first, and then make only changes that cannot fail | Chosen |

The server now owns the listening sockets, and an endpoint only accepts from them. An address that both configurations
have keeps its socket, whichever tenant gets it, so an exchange of ports needs no bind and refuses no connection. The
retry loop is gone.

## A wildcard and a specific address

They cannot listen on one port together, so the new socket could not be opened beside the old one. Closing the old one
first refuses clients, also in a dry run, and the way back can fail. Both sockets get `SO_REUSEPORT` instead, only while
the new one is opened. The kernel then no longer reports an overlap between two tenants, so the server checks that itself.

**Wrong guess.** I expected that clearing the option afterwards would make the port exclusive again. Linux caches the
option in the port's bind bucket, so a process of the same user that sets `SO_REUSEPORT` itself can still bind the port
after such a move. Any other bind fails as before.
