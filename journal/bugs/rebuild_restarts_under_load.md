# A slow rebuild started again for as long as the load lasted

- **Found by** the independent test of the storage area.
- **Symptom.** A standby with slow reads stayed `rebuilding`, and opened the same snapshot again and again.
- **Cause.** If the next entry had left memory when a rebuild ended, the applier discarded the result. No newer snapshot is written during a rebuild, so each attempt was longer.
- **Fix.** The next job continues that state from the archive. It starts from a snapshot only if a later one exists, or if it meets a gap, an amendment or a failing command. A first version scanned for amendments in a separate pass, and gained too slowly on the log.
- **Test.** `continues_a_rebuild_without_reading_what_it_has_applied`.
