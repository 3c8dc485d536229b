# The stream could not pass a large command

- **Found by:** the independent test of the sizes area.
- **Symptom:** After `halt --all` had canceled six million quotes, every replica's page exceeded the client's limit of 256 MiB. A large uncross did the same to the trade file.
- **Cause:** A page of recorded output ended only between chunks, and a chunk only between commands.
- **Fix:** A page ends at its 65,536th report, and the next starts at that report's block.
- **Test:** `ends_a_page_inside_the_chunk_of_one_large_command`.
