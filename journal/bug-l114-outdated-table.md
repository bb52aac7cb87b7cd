# L114: a move back applied an outdated table

Found by an independent tester (a model).

**Symptom.** `evacuate` exited with 0, and the tenant evicted 75% of its items under an old `max_remote`. Another move back installed an expired certificate.

**Cause.** The destination's table replaces the moved settings, and only the size and the guards were compared.

**Fix.** The destination refuses unless all settings agree, except addresses and a certificate that is valid. It uses the comparison of a reload, so a later setting is covered too.

**Test.** `TenantOfferTest.ATableWithOtherGuardsOrSettingsRefusesAReturningShard`, and `test_moved_settings.py`, which fails on 0.4.0.

**Cost.** Such a move now needs a reload of the destination first.
