# A cancel missed its order once the order's earlier failed replace had expired

- **Found by** the independent test of the clients area.
- **Symptom.** The replaces of 1 by 2 and of 2 by 3 failed, 4,000 failures apart. After 200 more, the cancel of 3 got
  `UnknownOrder` and order 1 stayed live.
- **Cause.** An expiring link passed its previous id only to its first successor, and only if that had a successor too.
- **Fix.** It passes the id to every such successor, and stays for another 4,096 failures if any other remains. By then each
  replace that named it in time has expired or has a successor. Passing the id to all of them would drop id 2, which a retry
  or another order may have. Cost: a connection holds up to 8,192 failed replaces instead of 4,096.
- **Test.** `keeps_the_first_id_of_every_recent_failure_when_its_first_link_expires` and
  `never_resolves_an_id_through_an_older_failure_than_its_last` in crates/lotus-ledger/src/renames/tests.rs.
