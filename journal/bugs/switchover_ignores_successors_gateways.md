# A switchover started although the successor could not trade

Status: fixed

- **Found by** the independent test of the site area, by reading.
- **Symptom.** The standby site's partitions followed, but its only gateway was down. The primary site sealed, and no member could trade. Without the successor's control group, both sites would wait.
- **Cause.** The command checked only the lag and the leaders of the partitions.
- **Fix.** It also requires a leader of the successor's control group and a gateway there.
- **Test.** `starts_no_switchover_to_a_site_without_a_gateway_and_qualifies_its_listings`.
