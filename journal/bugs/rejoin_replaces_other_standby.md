# `rejoin` silently replaced another standby site

Status: fixed

- **Found by** the independent test of the standby site, by reading.
- **Symptom.** After a promotion the operator created a new standby site, and later ran `rejoin` on the old site to export its lost trades. The new site stopped following, without a word.
- **Cause.** `create` asks for `--replace`, and `rejoin` registered its site without that check.
- **Fix.** If the primary's peer is another cluster at other addresses, `rejoin` exports the losses and then asks for `--replace`.
- **Test.** `exports_its_losses_but_replaces_another_standby_site_only_on_request`.
