# A rejected duplicate had the other order's account

- **Found by:** the independent test of the fix area.
- **Symptom:** the drop copy of the rejection named the live order's `Account`.
- **Cause:** every rejection got the label of the live order with its id.
- **Fix:** the rejection of a new order gets none. It is a rule of format 3; earlier logs replay unchanged.
- **Test:** `gives_the_rejection_of_a_duplicate_order_its_own_account` in `lotus-ledger`. It runs under the rules of
  both formats, and asserts the defect for format 2.
