# A native replace erased a FIX order's fields

- **Found by:** the independent test of the fix area.
- **Symptom:** later reports had 37=NONE and no account, and neither had the trade file.
- **Cause:** a replace without a label removed the order's label.
- **Fix:** the label stays, with the new order id as its name, and 41 has the previous name. An order that was entered
  natively still gets its `OrderID` at its first FIX replace. It is a rule of format 3; earlier logs replay unchanged.
- **Test:** `keeps_the_label_of_an_order_through_a_native_replace` in `lotus-ledger`. It runs under the rules of both
  formats, and asserts the defect for format 2.
