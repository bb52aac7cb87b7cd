# Admitting a forwarded connection without a key exchange

Each forwarded client cost a TLS handshake between the servers: 7 to 8 ms under a policy that prefers P-384, half of it on the home's control thread. Its bytes then pass unencrypted.
That cost made an old address [collapse](bug-h101-old-address-collapse.md), and forced it to connect lazily, so the home [could not apply its guards](bug-h112-urgent-byte-and-idle-timeout.md).

| Option | Result |
| --- | --- |
| TLS 1.3 with `psk_ke` | Not tried. OpenSSL 3.0 was expected only to permit that mode, and still to send a key share. A cheaper group would override the host's policy. |
| Tickets from one TLS link | Needs a table and a replay window at the home, and each admission depends on that link |
| **A challenge and response under the cluster key** | No state. Connect, get and close take about 1 ms. |

## The exchange

This is the project's own exchange, not a library's. `K` is a cluster key, `MAC` is HMAC-SHA-256 cut to 128 bits, each nonce has 128 random bits, and `T` is the first two frames without their MACs.

1. Client: `'N'`, its nonce, `Hello`, and `MAC(K, "hello", frame)` for each of its two keys.
2. Server, if one matches: its nonce, `Welcome`, and `MAC(K, "welcome", T)`.
3. Client: `MAC(K, "confirmation", T)`. Only then does the connection count as authenticated.

Each direction has an AES-256-GCM key, `MAC(K, "cipher", direction, half, T)`, with a message counter as its nonce, and an exported key with another label. All fields have fixed lengths, and no label is a prefix of another.
The request and the response follow as before, each with a MAC of the exported key under the shard's secret.

| Attack | Outcome |
| --- | --- |
| Replay of the client's frames | The server's nonce is new, so the confirmation fails. The sender learns one MAC of a new nonce. |
| Replay of the server's frame | The client's nonce is new |
| Reflection | Labels and directions differ |
| A changed `Hello` or `Welcome` | Both are in `T` |
| Guessing the key offline | Needs a recorded frame, as with the TLS identity. The server answers no hello without a valid MAC. |
| Closing the connection to force the fallback | The fallback is TLS |
| A later leak of the cluster key | Reveals recorded requests: the client's address, the SHA-256 of its login, and a partial request. That client has sent its password unencrypted. A TLS client has none of the last two. |
| Taking over the connection after the admission | Possible for whoever can inject TCP segments, as before |

A home of 0.4.0 refuses the first frame and logs that. The forwarder then uses TLS for that address, at most 8 handshakes at a time.

**Tests.** `NonceHandshakeTest.*`.
