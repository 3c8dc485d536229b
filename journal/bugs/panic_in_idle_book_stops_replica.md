# A panic in a book without an owner stopped its replica

- **Found by** reading, and then reproduced.
- **Symptom.** After a panic in such a book, the applier discarded its state and never rebuilt it.
- **Cause.** It waits for the exit of the book's owner, and beyond the first 1,024 instruments an idle book has none.
- **Fix.** The applier exits itself.
- **Test.** `skips_a_command_that_panics_in_an_idle_instrument` in `lotus-sim`.
