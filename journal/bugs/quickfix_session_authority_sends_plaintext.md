# The QuickFIX example ignored an authority in `[SESSION]`

- **Found by** the independent test of the sessions area.
- **Symptom.** It sent its secret without TLS.
- **Cause.** It chose TLS by the `[DEFAULT]` section alone, which is also all that QuickFIX reads for TLS.
- **Fix.** It makes the session's settings the defaults.
- **Test.** `uses_tls_if_only_the_session_section_names_the_authority` in crates/lotus/tests/members/quickfix.rs.
