# Bug 855: a branch forgot its stopped shipper

**How it showed.** After a restore, or one flipped bit in `feeds`, later windows were exact and empty while the lines waited in the log (`restore-forgets-feed`, `feeds-bit-hides-stopped-shipper`).

**Found by** models testing restores and damaged files.

**Cause.** The list of feeds was a plain file, in no backup. A damaged line was skipped, and a presumed feed held up no window.

**Fix.** The store keeps the list as a text in its log and state, and the note repeats it, so a feed that began after the backup is known too. With no sound list, each shipper that the folder waits for is presumed to have a log, until it says that it runs only once (`TestAReplayWithMoreRoomDoesNotVouchForAnEarlierSnapshot` showed that need). `feeds-heard` has a checksum. An acceptance covers the possible backlog of each feed that has not called (851).

**Test.** `branch/feedlist_test.go`, and `TestAnAcceptanceCoversTheBacklogOfALogThatWasNeverHeard`.

**Cost, and what is left.** Each note is longer by the texts, with no further sync. On a busy machine, three alternate runs of 500 empty batches took 1.60 to 1.73 ms each without texts, and 1.78 to 1.86 ms with. A restore loses `feeds-heard`, so even old windows wait until the shipper reports or is retired. A shipper that no backup, note or mark knows cannot be missed.
