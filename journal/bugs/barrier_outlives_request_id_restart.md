# A mass cancel's barrier refused the next login's orders

- **Found by** the independent test of the core area.
- **Symptom.** After a mass cancel with the last request id, the next login's order got `Overtaken`.
- **Cause.** A barrier compared request ids across logins.
- **Fix.** Its scope includes the login.
- **Test.** `stores_a_repeated_barrier_once_and_until_its_last_expiry` in crates/lotus-partition/src/leader/barriers.rs.
