# A restored copy published on the venue's lines

Status: fixed

- **Found by** a review of the restore procedure.
- **Symptom.** A copy for a drill sent MoldUDP64 packets to the running venue's receivers, which stopped or printed its trades.
- **Cause.** The restore kept every destination that the new cluster could reach.
- **Fix.** It removes all destinations, multicast or not, and prints the settings to add. That includes those given to `lotus init`, because a drill repeats the real procedure with the real settings.
- **Test.** `restores_the_archive_directory_but_no_market_data_destination`.
