# The QuickFIX example ignored the name in the certificate

- **Found by** the independent test of the connectors area.
- **Symptom.** It sent its secret to an address that the certificate does not name.
- **Cause.** QuickFIX verifies only the chain.
- **Fix.** The example makes OpenSSL require the configured host of each connection.
- **Test.** `refuses_a_certificate_that_does_not_name_the_configured_host` in
  crates/lotus/tests/members/quickfix.rs.
