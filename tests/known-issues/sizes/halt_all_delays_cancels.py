"""In an options venue, `halt --all` stops every partition for seconds, in which no cancel is served.

Promise: a halted instrument takes only cancels; sweeps, mass cancels and admin requests delay no
other firm's cancels; bounded-work.md: large mass cancels and changes of phase are "split into
several commands". No page says that a halt of the venue stops cancels, and the known
`cancel_waits_behind_long_command` does not list it.
Trigger: `lotus admin halt --all` with 5 million quotes, while a firm without quotes cancels one
order every 100 ms. Its cancel waits for the whole pass. The control halts one series by name.
Cause: lotus-ledger/src/restrictions.rs, `continue_venue_pass`. One log command halts every
instrument of the partition, and `withdraw_halted_quotes` cancels every quote inside it, so nothing
else is applied until the end. `list_quoting_sessions` also visits every quoting session for every
instrument, and charges no reductions.
Optional: it needs a release build, and time and memory for a venue of full size.
"""

from support.harness import (
    ACCEPTED,
    BUY,
    CANCELED,
    IS_CONTROL,
    LOTUS,
    UNTHROTTLED,
    Cluster,
    encode_cancel,
    encode_order,
    encode_symbol,
    enter_quotes,
    format_series,
    require_condition,
    run_reproduction,
    subprocess,
    time,
)

SERIES_COUNT, MAKER_SESSIONS, SESSION, ORDER_COUNT = 100_000, range(1, 26), 50, 600
CANCEL_INTERVAL, MAX_DELAY = 0.1, 1.0


def reproduce_bug():
    with Cluster(map(format_series, range(SERIES_COUNT)), **UNTHROTTLED) as cluster:
        cluster.start_cluster()
        enter_quotes(cluster, SERIES_COUNT, MAKER_SESSIONS)
        key, session = encode_symbol(format_series(0)), cluster.log_in(0, SESSION)
        orders = [encode_order(key, order_id, BUY, 100) for order_id in range(1, ORDER_COUNT + 1)]
        require_condition(session.submit_requests(orders)[ACCEPTED] == ORDER_COUNT, "a rejection")
        time.sleep(3)
        selection = format_series(1) if IS_CONTROL else "--all"
        command = [LOTUS, "admin", "halt", selection, "--dir", cluster.directory]
        process, delays, refusal_count = subprocess.Popen(command, stdout=subprocess.DEVNULL), [], 0
        while len(delays) < ORDER_COUNT and (process.poll() is None or len(delays) < 10):
            start_time, first_id = time.monotonic(), session.next_request_id
            counts = session.submit_requests([encode_cancel(key, len(delays) + 1)], timeout=60)
            require_condition(counts[CANCELED] == 1, f"the cancel's outcome: {counts}")
            delays.append(time.monotonic() - start_time)
            refusal_count += session.next_request_id - first_id - 1
            time.sleep(CANCEL_INTERVAL)
        process.wait()
        return max(delays) < MAX_DELAY, (
            f"expected each cancel to be confirmed within {MAX_DELAY} s during the halt; got one that took "
            f"{max(delays):.2f} s, and {refusal_count} refusals"
        )


run_reproduction(reproduce_bug)
