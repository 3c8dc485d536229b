# An overloaded disk gets cancels refused before orders

Status: fixed

- **Found by** the independent test of the overload area.
- **Symptom.** When the disks' bandwidth was the limit, gateways refused cancels as `Overloaded` while they admitted every order.
- **Cause.** While its log is behind, a leader lets orders expire just before the deadline. The credit counted each with that latency, so whole rounds looked fast and the orders' limit seldom started.
  Cancels never expire, so theirs did.
- **Fix.** An expired order counts as two deadlines and renews the limit, and only a later report ends its round. Outside a flood, cancels are limited only while they are three quarters of the load ([admission by credit](../admission-credit.md)).
- **Test.** `accepts_most_of_the_capacity_and_every_cancel_at_twice_what_the_disks_carry` in `crates/lotus-sim/src/tests/overload.rs`, which lost 5% of the cancels before.
- **On real processes** that may write 2 MB/s, no cancel was refused in four runs, against 54% of the heavy firms' orders and 20 to 26% of the light firms'.
  The light firms' orders expire in stalls of two to four deadlines, in which a leader sequences nobody's. Such a disk also stalls at a third of that load, where 5% of all firms' orders expired.
