# An overload delays cancels beyond the order deadline

Status: open

- **Found by** the measurements of [admission by credit](../admission-credit.md).
- **Symptom.** At three times the capacity, the cancels' p99 is 9 to 19 ms instead of under 5, and the first 50 ms of an overload are late.
- **Cause.** A limit starts only after two deadlines of slow responses, so that a stall does not start one. Why cancels stay late afterwards was not isolated.
- **Fix.** Open. The design entry lists the rules that were tried. An earlier start of the limit refused a load that the nodes could serve.
- **Test.** The optional known-issue script `overload_delays_cancels.py` uses a deadline of 100 ms, because a shared host misses 5 ms without any overload. Its light load had a p99 of 12 to 18 ms. In both runs with the overload, over 1% of the cancels were refused or unanswered.
