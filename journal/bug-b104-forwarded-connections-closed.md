# B104: forwarded connections were closed without need

Found by an independent tester (a model).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A reload that changed `listen` closed them | Their local address is the peer port, which the new sockets do not serve | They are recognized by their origin | `test_forwarded_connections_survive_a_change_of_listen` |
| A second move closed those of a Unix socket | The second source had no Unix socket, and dropped such clients | It returns them to their old address | `test_connections_survive_further_moves_*` |
| A move closed clients in silence at the descriptor limit | Each needs a second descriptor | The move is refused, and a later shortage is logged | `test_move_is_refused_if_the_source_lacks_*` |
| The old address refused a network that the tenant had added | It kept its own copy of `allow` | Only the home checks | `test_old_address_admits_a_network_*` |

**Cost.** A refused client now costs an admission. The `max_connections` of the move still bounds the connections that wait for one.
