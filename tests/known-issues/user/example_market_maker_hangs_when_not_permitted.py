"""With a sponsored client's login, the example market maker never quotes, prints no error, and ignores
SIGTERM and Ctrl-C.

Promise: docs/members/clients.md calls python/examples/market_maker.py "a complete program", which
"quotes until SIGINT or SIGTERM". docs/members/quotes.md: "any session of the firm" can reset the
protection.
Trigger: run it with the login of the example in docs/members/protection.md, `--roles
trade,market-data --risk-group 1`. Such a login may quote, but may neither set, read nor reset quote
protection. The program sends the rejected request to every partition 20 times a second.
Cause: python/examples/market_maker.py, `repeat_request` repeats a permanent rejection
(`NotPermitted`) like a refusal, and `MarketMaker.quote_until` reads `stop` only after it.
"""

import os
import subprocess
import sys
from pathlib import Path

from support.venue import OPTION, main, wait_until


def reproduce(venue, is_control):
    venue.start([OPTION])
    options = ["--roles", "trade,market-data", *([] if is_control else ["--risk-group", 1])]
    venue.run("admin", "add-login", 8, "--firm", 1, "--secret-file", "secret", *options)
    python_directory = Path(os.environ["LOTUS_SOURCE"], "python").resolve()
    command = [sys.executable, "-B", python_directory / "examples" / "market_maker.py", OPTION, "5"]
    for kind in ("order", "feed"):
        command += [f"--{kind}-addresses", ",".join(venue.list_addresses(kind))]
    variables = {"LOTUS_SECRET": venue.get_secret(8), "PYTHONPATH": str(python_directory / "src")}
    maker = venue.spawn(
        [*command, "--session", "8"], env=os.environ | variables, stderr=subprocess.DEVNULL
    )

    def has_progress():
        return maker.poll() is not None or bool(venue.run_json("admin", "orders")[0]["orders"])

    is_working = wait_until(has_progress, 10)
    maker.terminate()
    has_stopped = wait_until(lambda: maker.poll() is not None, 5)
    got = f"quotes or an exit: {is_working}; stopped by SIGTERM: {has_stopped}"
    return is_working and has_stopped, "quotes or an exit with an error, and a stop on SIGTERM", got


main(reproduce)
