# The `Reject` of an invalid tag named a valid one

Status: fixed

- **Found by** the review of the session rules.
- **Symptom.** A field with the tag -1 got a `Reject` whose 371 was the field before it.
- **Cause.** The error has only the previous tag, which its text needs.
- **Fix.** That `Reject` omits the optional 371. Three existing cases expected the wrong tag, and now expect only 373=0.
- **Test.** `names_no_valid_tag_in_the_reject_of_an_invalid_one` in `crates/lotus-fix/tests/acceptor/session.rs`.
