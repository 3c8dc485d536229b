# The manual's structure and terms

A trial as a new user found the manual hard to enter. Its pages were in one directory, none introduced the model, and
*checkpoint* and *member* had three meanings each.

The pages are now grouped by reader, behind an overview and a glossary. Where a word had several meanings, it kept the one
that members or operators meet, and the internal use got another name: a segment's *generation* is its number, Recovery's
*floor* is its target, and a Raft *member* is a replica in the configuration. Renaming the identifiers too would have touched
most of the replication and storage code, so the glossary maps them instead.

Measurements stood on five pages besides the performance page, and went stale there: the guarantees promised a hand-over
without refusals while the performance page reported 15. Other pages now link to it, and their old figures are in this directory.

We expected the removal of repetition to shorten the manual. It did not. The pages were compressed more than they were
repetitive, so the explanations and the two new pages added more words than were removed.
