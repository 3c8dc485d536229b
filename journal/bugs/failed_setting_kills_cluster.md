# `lotus up --set` kills a trading cluster if it cannot apply the setting

Status: fixed

- **Symptom.** At a restart, a venue setting changes once the cluster trades. If that timed out or failed, `lotus up` killed every node.
- **Cause.** The error dropped the nodes' supervisor. That was meant to prevent trading under the old value, but members had already traded under it, and the change might be committed.
- **Fix.** The cluster keeps running, and the message says that the setting may not be in effect. With `--detach` the exit status is 1.
- **Test.** `keeps_the_cluster_running_if_up_cannot_apply_a_setting`.
