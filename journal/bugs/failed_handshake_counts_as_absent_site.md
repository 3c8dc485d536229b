# A running site counted as absent after a failed TLS handshake

Status: fixed

- **Found by** a review of `standby resume`.
- **Symptom.** With an untrusted or expired certificate on the other site, or an HTTP error from it, `resume`, `promote` and `rejoin` went on as if that site were stopped. Both sites could then trade, and the nodes' own requests fail alike.
- **Cause.** `SiteView::is_running` took every error but a refused secret for absence.
- **Fix.** Only a connection that fails, closes or times out, or another cluster's answer, shows absence. The refusal names the answer.
- **Cost.** Another program at a lost site's admin address must be stopped or blocked before a promotion.
- **Test.** `takes_a_site_whose_certificate_is_not_trusted_for_a_running_one`.
