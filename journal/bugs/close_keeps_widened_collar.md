# A close traded outside its widest collar

- **Found by:** the independent test of cancels and the rule book.
- **Symptom:** a reopening with three extensions traded 38% from the reference price when the market closed.
- **Cause:** the close used the reopening's count of extensions.
- **Fix:** since format 3, a close counts at most two. The checker has the same rule.
- **Test:** `limits_the_collar_of_a_close_that_ends_an_extended_reopening` in `lotus-sim`.
