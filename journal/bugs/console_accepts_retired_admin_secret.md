# `lotus console` accepted a retired secret

- **Found by:** the independent test of the access area.
- **Symptom:** A console that was started before `--retire` exchanged the old secret for a token, and ran that token's actions with the new secret.
- **Cause:** It accepted every secret of its start, like a node, but no rotation restarts it.
- **Fix:** It accepts only the secret that it sends, so a login can do exactly what the nodes allow that secret. Checking each login at a node would leave earlier tokens valid, and fail while the cluster is down.
- **Test:** `opens_nothing_with_a_retired_secret_and_replaces_none_before_the_retirement`, which tries each retired secret on every route in the source of the admin API.
