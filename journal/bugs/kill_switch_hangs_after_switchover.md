# A kill switch waited 60 s on the old site

- **Found by** the independent test of the site area.
- **Symptom.** From a directory that was copied before `standby create`, it timed out without naming the other site.
- **Cause.** Commands asked for the site's role only if the directory had `other-site.json`.
- **Fix.** A command that has waited for a second asks in any case, and a backup asks at its start.
- **Test.** `names_the_other_site_from_a_directory_that_was_copied_before_the_standby_site_existed` in crates/lotus/tests/members/standby/claims.rs.
