"""A member's own `SetLimit` can exceed the maximum credit limit, and `RiskState` then reports an open
value of 2.4 x 10^15 as 1844674407370955.1615.

Promise: docs/members/protection.md: `RiskState` has "that partition's part of the exposure", and
the credit limit's "maximum is 1,844,674,407,370,955, which is also the highest value that
`RiskState` can state".
Trigger: a program sends `SetLimit` with `MAX_TRADED_NOTIONAL` = 10^16, and enters three orders of
4,000,000,000 at 200,000. `--control` enters two, whose value fits the field.
Cause: only `lotus init`, `admin set`, `admin set-limits` and `order set-limits` check the maximum;
the gateway and the ledger do not. The fields of `RiskState` are 64-bit prices and the ledger's sums
are 128-bit, so they saturate.
"""

from support.connection import BUY, Connection, messages
from support.sites import create_venue, require_condition, run_reproduction

CREDIT_LIMIT, QUANTITY, PRICE, PRICE_SCALE = 10**16, 4_000_000_000, 200_000, 10_000


def format_value(value):
    return f"{value // PRICE_SCALE}.{value % PRICE_SCALE:04}"


def run_case(is_control):
    settings = {"max_order_quantity": 0, "max_order_notional": 0}
    with create_venue(has_standby=False, partition_count=1, settings=settings) as venue:
        connection = Connection(venue.east, 1)
        [outcome] = connection.submit_to_partitions(
            messages.SetLimit,
            kind=messages.LimitKind.MAX_TRADED_NOTIONAL,
            value=CREDIT_LIMIT,
            risk_group=0,
        )
        require_condition(
            outcome and not isinstance(outcome, messages.Refused), f"SetLimit got {outcome}"
        )
        if (
            not isinstance(outcome, messages.RiskState)
            or outcome.max_traded_notional != CREDIT_LIMIT
        ):
            return True, "a true open value or a limit that is not accepted", outcome
        order_count = 2 if is_control else 3
        for _ in range(order_count):
            connection.enter_order(venue.symbols[0], BUY, QUANTITY, PRICE)
        [state] = connection.submit_to_partitions(messages.RiskStatusRequest, risk_group=0)
        expected = order_count * QUANTITY * PRICE * PRICE_SCALE
        return (
            state.open_value == expected,
            f"an open value of {format_value(expected)}",
            f"{format_value(state.open_value)} under a limit of {state.max_traded_notional}",
        )


run_reproduction(run_case)
