# An order that survived one disconnect escaped the next

- **Found by:** the independent tests of the rules area and, as `cancel_on_disconnect_never_fires`, the clients area.
- **Symptom:** an order of `lotus order` stayed open after a later login with cancel on disconnect had closed.
- **Cause:** the first cancel cleared `has_new_orders` although an exempt order remained.
- **Fix:** an ordinary login sets the flag if the session has open orders. It is a rule of format 3; earlier logs replay
  unchanged.
- **Test:** `protects_an_order_that_survived_a_disconnect_after_the_next_ordinary_login` in `lotus-ledger`. It runs
  under the rules of both formats, and asserts the defect for format 2.
