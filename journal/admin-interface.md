# The admin interface

## HTTP library

The interface must answer health checks while a tenant holds 10,000 connections, and 1,000 servers must fit on one
machine with 32,768 process ids.

| Option | For | Against |
| --- | --- | --- |
| cpp-httplib 0.11 | Least code | It blocks one pool thread for each open connection, so a few idle dashboards stall `/healthz`. A fan-out needs a thread for each concurrent call. |
| Boost.Beast | One thread for the server, none for the client; timeouts on every operation | Its two source files are the slowest of the build: 37 s and 32 s on a busy machine. |

Beast was chosen without building the other. `src/http` hides it behind plain structs, so that nothing else pays its
compile time. At the limit of 64 connections the oldest is closed. Refusing the newest would let idle callers block
health checks.

## Seeing the fleet from one server

The command line fans out by itself. The dashboard cannot: a page that contacts other servers needs CORS, which would
let any web page read tenant names, and it needs a route from the browser to every server. So the server that served the
page gathers the statuses, on demand, with a thread that starts at the first request. It keeps nothing but a one-second
cache, so it coordinates nothing.

`admin_listen` defaults to loopback. In a fleet on several machines, every such server advertises the same address, and a
fan-out would count the local server many times. Each request therefore names the server that it is meant for, and any
other server refuses it.

Measured on real processes, with `memtide cluster --servers 1000 --tenants 3 --size 256KiB --page-size 16KiB`, on 32
cores at a load average of 67:

| | Result |
| --- | --- |
| `memtide status`, 3 runs | 0.47 to 0.54 s |
| `memtide audit` with no leases, 3 runs | 0.29 to 0.42 s |
| `GET /v1/fleet` | 0.32 s, 1.4 MB |
| `memtide status` with 20 servers stopped, timeout 1.5 s | 1.76 s |
| The admin thread of an idle server | 0.01% of a core |

The run with stopped servers was too close to the 2 s target, so the default timeout became 1 s.

## Authorizing commands

| Option | Verdict |
| --- | --- |
| The key as a bearer token | Traffic is not encrypted, so it would disclose the key. |
| An HMAC over a timestamp | It depends on clocks, and needs a replay cache anyway. It can be replayed at another server. |
| An HMAC over a single-use nonce from the server | Chosen. It costs one more round trip. |

Without a key, the same nonce travels in a custom header, which a page from another origin cannot send without a
preflight. That does not stop DNS rebinding, so the server also checks `Origin` and `Host`.

## The audit

Snapshots of different servers are never simultaneous. Rereading until one whole pass is clean may never end in a fleet
that trades all the time. The audit instead intersects the mismatching pages of successive passes, by lender, borrower,
tenant and epoch, and stops when the intersection is empty. A dead borrower's lease is a real mismatch until its term
ends, so a violation is reported only after 10 s. Pages are kept as interval sets: a full-size fleet leases tens of
millions of them.

## Misses avoided

Subtracting the measured misses from the curve's value at the configured size turns the estimator's error, about 0.01 of
all gets, into a steady false gain or loss for every tenant. Taking both ends from the curve cancels most of it. Borrowed
pages that are still empty are left out, or a reservation would claim savings before it held any item.

## A wrong guess

The first default notice of `memtide drain` was 5 minutes, on the assumption that the notice is only an upper bound. The
first test of it hung: a borrower with no other lender kept its pages for half of the notice, even empty ones. The
default became 1 minute, and borrowers now vacate within seconds when no replacement comes.
