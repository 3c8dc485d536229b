"""A change of a trading rule, such as `price_band`, holds every order and cancel while it visits each
instrument.

Promise: admin requests "delay no other firm's cancels"; the brief: an acknowledgement within 5 ms,
and no order "accepted late". reference-data.md warns only of large listings.
Trigger: `lotus admin set price_band=N%`, five times, while a session sends an order to each
partition every 5 ms. The control changes `max_order_quantity`, which is not copied into the books.
Cause: lotus-ledger/src/market.rs, `set_rules` and `continue_rules`. One log command sends
`SetRules` to every book, delisted ones included, and nothing else is applied meanwhile. All
partitions do that at the same moment. `mass-cancel --all` visits every book in one command too
(0.37 s for 2,000,000 empty ones).
Optional: it needs a release build, and time and memory for a venue of full size.
"""

import statistics

from support.harness import (
    IS_CONTROL,
    UNTHROTTLED,
    Cluster,
    RequestStream,
    encode_probes,
    format_series,
    list_series,
    run_reproduction,
    time,
)

SERIES_COUNT, PARTITION_COUNT, MAX_LATENCY_MS = 1_000_000, 12, 40


def reproduce_bug():
    with Cluster(map(format_series, range(SERIES_COUNT)), **UNTHROTTLED) as cluster:
        cluster.start_cluster(timeout=200)
        # Without the file, the nodes do not compare it with the venue after each change.
        (cluster.directory / "instruments.csv").unlink()
        time.sleep(8)
        probes, latencies = encode_probes(list_series(PARTITION_COUNT)), []
        session = cluster.log_in(0, 50)
        for value in range(11, 16):
            stream = RequestStream(session, probes, 0.005)
            setting = f"max_order_quantity={value}000" if IS_CONTROL else f"price_band={value}%"
            cluster.run_command("admin", "set", setting, check=True)
            time.sleep(1)
            latencies.append(round(1000 * max(sample[1] for sample in stream.stop())))
        return statistics.median(latencies) < MAX_LATENCY_MS, (
            f"expected the slowest order of a change to take under {MAX_LATENCY_MS} ms; "
            f"got {latencies} ms in five changes"
        )


run_reproduction(reproduce_bug)
