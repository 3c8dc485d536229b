# `admin orders` and `admin trace` presented any site's journal as the venue's

Status: fixed

- **Found by** the independent test of the site area.
- **Symptom.** A superseded site showed a void fill, and a standby site an outdated book, with no sign of that.
- **Cause.** Neither command read the site's role.
- **Fix.** Both state what the journal of such a site is. They do not refuse, because an operator reads a superseded site to find what a promotion has lost.
- **Test.** `starts_no_switchover_to_a_site_without_a_gateway_and_qualifies_its_listings`.
