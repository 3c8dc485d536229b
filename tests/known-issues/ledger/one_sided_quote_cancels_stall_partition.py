"""One second's worth of a market maker's one-sided quote cancels, which cancel nothing, stalls its
partition for seconds.

Promise: one firm's mass cancel does not delay other firms' cancels; resource-limits.md,
"Allowances": they bound "the work that a firm causes", which request rates do not.
Trigger: default settings. A session quotes offers in 90,000 instruments and has no bid, as after it
has pulled its bids. It sends 250 mass cancels with the scope `Quotes` and the side `Buy`, which
`mass_cancel_rate` and the allowance of 10,000 no-ops both permit. Each takes 20 to 30 ms on every
replica, so another firm's cancel takes 5 to 8 s. With `--control` they have the scope `Session`,
and that cancel takes 2 ms. Unlike in `cancel_waits_behind_long_command`, nothing is canceled, so
nothing is charged and the firm can go on.
Cause: `continue_withdrawal` (crates/lotus-ledger/src/quotes/withdrawal.rs) visits each instrument
that has a bit in `Maker::sessions`, and clears the bit only if both sides are canceled.
`finish_withdrawal` charges only for the canceled quotes.
"""

import time

from support.cluster import Cluster, require_condition, run_case
from support.native import BUY, Connection, convert_price, describe_outcome, messages

INSTRUMENT_COUNT, ENTRY_COUNT, CANCEL_COUNT = 90_000, 250, 250
MAX_DELAY_SECONDS = 0.5


def set_offers(member, symbols):
    entries = tuple(
        messages.MassQuoteEntry(
            symbol=symbol,
            bid_price=0,
            bid_quantity=0,
            offer_price=convert_price(101),
            offer_quantity=1,
        )
        for symbol in symbols
    )
    for _ in range(100):
        outcome = member.submit_request(messages.MassQuote, entries=entries)
        if not isinstance(outcome, messages.Refused):
            break
        member.poll_for(0.05)
    require_condition(
        isinstance(outcome, messages.MassQuoteApplied) and not outcome.rejected_count, f"{outcome}"
    )


def check_case(directory, is_control):
    symbols = [f"T{index:05}" for index in range(INSTRUMENT_COUNT)]
    cluster = Cluster(directory, extra_symbols=symbols)
    member = Connection(cluster, 10)
    for start in range(0, INSTRUMENT_COUNT, ENTRY_COUNT):
        set_offers(member, symbols[start : start + ENTRY_COUNT])
    other = Connection(cluster, 20)
    order = other.enter_order(cluster.symbols[0], BUY, 1, 99)
    member.poll_for(1)
    scope = messages.CancelScope.SESSION if is_control else messages.CancelScope.QUOTES
    ids = [
        member.send_request(
            messages.MassCancel, symbol="*0", scope=scope, side=messages.OptionalSide.BUY
        )
        for _ in range(CANCEL_COUNT)
    ]
    time.sleep(0.05)
    start_time = time.monotonic()
    outcome = other.submit_request(
        messages.Cancel, symbol=cluster.symbols[0], order_id=order.order_id, side=BUY
    )
    delay = time.monotonic() - start_time
    member.wait_for_outcome(ids[-1], 30)
    applied_count = sum(isinstance(member.outcomes.get(it), messages.MassCanceled) for it in ids)
    return (
        isinstance(outcome, messages.Canceled) and delay < MAX_DELAY_SECONDS,
        f"another firm's cancel in another instrument succeeds within {MAX_DELAY_SECONDS} s",
        f"it gets {describe_outcome(outcome)} after {delay:.3f} s, behind {applied_count} mass cancels of no order",
    )


run_case(check_case)
