"""C13: a schedule that is corrected on the date on which it was first set does not open the market.

The first schedule opens in an hour. The second has its opening auction in the past and opens in 3 s.
With --control, the second schedule's pre-open is also in the past, but follows the time of the first change.
"""

import time

from support.venue import IS_CONTROL, Cluster, create_schedule, run_case, sleep_until, wait_until


def check_corrected_schedule():
    with Cluster(
        settings=create_schedule(int(time.time()), [3600, 3700, 3800, 7000, 7100, 7200])
    ) as cluster:
        cluster.start_nodes()
        cluster.wait_for_phase("closed")
        time.sleep(4)
        origin = int(time.time())
        opening_offsets = [-2, -1] if IS_CONTROL else [-600, -300]
        cluster.run_admin("set", *create_schedule(origin, [*opening_offsets, 3, 7000, 7100, 7200]))
        sleep_until(origin + 3)
        expected = {"continuous"}
        wait_until(lambda: cluster.fetch_phases() == expected, 5)
        actual = cluster.fetch_phases()
        return actual == expected, expected, actual


run_case(check_corrected_schedule)
