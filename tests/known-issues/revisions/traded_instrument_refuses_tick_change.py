"""The obsolete listed price of an instrument that has traded must not prevent a tick size change.

With --control, the listed price is a multiple of the new tick size.
"""

from support.deployment import Deployment, require_condition, run_reproduction


def check_behavior(root, is_control):
    venue = Deployment(root).start_machines()
    price = "10.00" if is_control else "10.01"
    venue.run_command(
        f"admin list-instrument NEW --tick-size 0.01 --lot-size 1 --reference-price {price}"
    )
    venue.run_command("order new buy NEW 1 10.50 --session 1")
    require_condition(
        "executed" in venue.run_command("order new sell NEW 1 10.50 --session 2").output, "no trade"
    )
    result = venue.run_command(
        "admin list-instrument NEW --tick-size 0.05 --lot-size 1", check=False
    )
    return result.returncode == 0, "the tick size changes", result.output


run_reproduction(check_behavior)
