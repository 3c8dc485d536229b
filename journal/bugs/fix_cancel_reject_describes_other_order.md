# A FIX rejection described another, live order

- **Found by** the independent test of the cancels area.
- **Symptom.** A replace of A with the live id B failed, and B was filled. 300 orders later, the rejection of a cancel
  of B had the id and state of A.
- **Cause.** Once the recent orders had lost B, the search for the order's state followed the invalid link to A.
- **Fix.** It stops at that link. A replace or status request does not carry the ids behind it.
- **Test.** `describes_no_other_order_when_it_rejects_a_request_for_a_forgotten_duplicated_id` in
  crates/lotus-sim/src/tests/fix_requests.rs.
