# `rejoin` gave the machines other zones

- **Found by** the independent test of the site area.
- **Symptom.** After a node had been replaced, two replicas of each partition were in one real zone.
- **Cause.** It kept only the addresses, and put node N into zone N mod 3.
- **Fix.** Each node keeps its zone and roles.
- **Test.** `keeps_the_zone_and_roles_of_each_machine` in crates/lotus/tests/members/standby/rejoin.rs.
