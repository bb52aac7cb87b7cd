# B13: one healed server made the fleet report healthy servers as down

Found by an independent tester (a model).

**Symptom.** In a fleet of 64, one server was cut off for 45 s. When that healed, nearly all of the others reported each other as
down for up to 2 s, and refused each other's requests.

**Cause.** The isolated server had marked every member as down. At equal versions such a record supersedes a live one, so its
table spread through the fleet until each member had refuted it.

**Fix.** A report that is 3 s old or more, about a member that this server takes for alive, is not merged. It is sent to the
member, who refutes it, and the member is probed. If it really is down, the probes show that 2.5 s later.

Not chosen: a server that hears from nobody could refrain from reports, but the survivor of a fleet of two must still report the
other. The reports of the last 3 s of an isolation, about six, are still believed until they are refuted.

**Test.** `GossipTest.HealedServerDoesNotMakeTheOthersSuspectEachOther`
