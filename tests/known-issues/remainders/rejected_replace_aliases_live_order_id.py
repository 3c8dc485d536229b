"""R19: after a rejected replace onto a live order id, a cancel of that filled order removes another order.

--control omits the rejected replace.
"""

from support.venue import (
    BUY,
    IS_CONTROL,
    SELL,
    Cluster,
    Session,
    messages,
    parse_price,
    require_condition,
    run_case,
)


def check_cancel_target():
    with Cluster() as cluster:
        cluster.start_nodes()
        session = Session(cluster, 1)
        session.enter_order(BUY, 10, "99.00", order_id=1)
        session.enter_order(BUY, 10, "100.00", order_id=2)
        if not IS_CONTROL:
            # The price is not a multiple of the tick size, and that check precedes the one for DuplicateOrderId.
            outcome = session.execute_request(
                messages.Replace,
                symbol="AAPL",
                order_id=1,
                new_order_id=2,
                side=BUY,
                price=parse_price("99.005"),
                quantity=10,
            )
            require_condition(isinstance(outcome, messages.Rejected), f"the replace got {outcome}")
            print(outcome)
        Session(cluster, 2).enter_order(SELL, 10, "100.00")
        session.receive_until(
            lambda message: isinstance(message, messages.Executed) and message.order_id == 2
        )
        outcome = session.execute_request(messages.Cancel, symbol="AAPL", order_id=2, side=BUY)
        print(outcome)
        actual = f"{type(outcome).__name__}, live orders {session.list_order_ids()}"
        expected = "Rejected, live orders [1]"
        return actual == expected, expected, actual


run_case(check_cancel_target)
