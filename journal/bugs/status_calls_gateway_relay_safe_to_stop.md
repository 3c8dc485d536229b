# Status called the relay of the only gateway safe to stop

Status: fixed

- **Found by** the independent test of the operator's tools.
- **Symptom.** The only gateway reached two of three replicas through the third. Status called that node safe to stop, and without it no member could log in.
- **Cause.** Only the links between a group's replicas were examined.
- **Fix.** Some other gateway must keep usable links to most of each partition's remaining replicas. `rolling-restart` makes the same check.
- **Test.** `does_not_stop_the_relay_of_the_only_gateway`.
