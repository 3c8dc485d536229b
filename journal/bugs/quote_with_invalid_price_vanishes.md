# A FIX quote with an invalid price and a default size vanished

Status: fixed

- **Found by** the independent test of the public interfaces area.
- **Symptom.** The side was removed without a rejection.
- **Cause.** The placeholder for an invalid price was 0, which also stands for an omitted side. As an offer, it also crossed the valid bid, so both sides were rejected.
- **Fix.** An invalid value is distinct from an absent one. From rules version 5, an offer of 0 does not cross its bid. A placeholder above the highest price needed no version, but was rejected by the notional limit, which named the wrong cause. An invalid default size also fails only its sides.
- **Test.** `submits_a_side_with_an_invalid_price_so_that_only_this_side_is_rejected` in `crates/lotus-fix/tests/acceptor/quotes.rs`.
