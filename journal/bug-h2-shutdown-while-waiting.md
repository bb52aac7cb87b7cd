# H2: SIGTERM hung while a mutation waited for a paused lender

Found by an independent tester (a model): the server was still running after 15 s.

**Cause.** A parked connection is destroyed only after its wakeup. That came from a timer on the control loop, which does not run
while the tenants close.

**Fix.** Mutations wait in their worker's own reader, which needs no other thread. Only a reply that has begun still parks, and
the tenant's maintenance wakes it each second. The tester's script then saw the exit after 0.2 s.

**Tests.** `test_server_stops_while_a_mutation_waits`, `LenderOutageTest.ReplyThatHasBegunWaitsForTheLender`.
