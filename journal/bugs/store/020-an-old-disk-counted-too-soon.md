# Bug 20: a disk that was known to be old counted too soon

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** A branch lost batches that no coordinator had seen. One producer's gap showed that, and after its replay the branch counted, although another producer had not called yet.
A gap that came after a duplicate showed nothing at all. And `max_age` served an answer from a snapshot of a branch that had since been found behind.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** Only a restore waited for every producer. Only a producer's very first request could show a gap. Kept answers were dropped only when a loss was accepted.

**Fix.** Any evidence of an old disk now makes the branch wait for each producer that has not called since it started. A gap is a loss until this process has applied a batch of that producer.
When a disk that has been counted is found behind, no earlier answer is served again. After any start, a branch also holds questions back until its shippers have called, for 15 s at most.

**A copy in the folder's place** now shows, though its bytes are the same. Each start writes a file, `birthmark`, that holds its own time of birth and the folder's path, and no copy of it has that time.
A branch that finds a copy at that path is behind until each producer that it knows has called. It takes that for no known loss, so a later gap or mark doubts all that it did before.
**Found by** the marked test, which copies a folder. The rig now leaves the birthmark out of its copies, so that its tests still stand for a snapshot of a whole disk.
Tests: `e2e.TestAFolderThatWasReplacedByACopyWaitsForItsProducers`, `branch.TestOnlyACopyInTheFoldersPlaceIsDoubted` and `store/evidence_test.go`.
The cost falls on a whole copy that is put at the same path, as on a new disk: it loses the windows from its last batch until all have called, and needs `accept-loss` if it has anonymous batches or a producer that has finished. Deleting its `birthmark` first avoids that.

A copy of a running branch that was written over the folder, by `rsync` or `cp`, passed: it had the same birthmark, and the file kept its time of birth. **Found by** rolling back real nodes in both ways.
At first the branch made the file anew every 5 s, which left the copy from just before a kill. It now does so before it acknowledges a batch (`branch.TestACopyOfARunningBranchShowsIfItIsWrittenOverTheFolder`).
The file also has the store's seq, since a copy may take the log before the last batch and the file after it (`TestACopyThatWasMadeAcrossTheLastBatchShows`).
That costs two more syncs for each batch, which batches that come together share, and about 3 KB of writes, besides 57 KB in ext4's journal. On a busy machine one sender of tiny batches went from about 650 a second to 260, and sixteen from 2,400 to 1,500.
Batches of 10,000 updates went from 717,000 updates a second to 647,000.

**Four copies pass the birthmark.** One from before the upgrade has no birthmark, like any folder at its upgrade. The folder itself may be moved aside while a copy runs, and moved back: nothing in it has changed.
On a file system without times of birth, a copy can have every mark of the original but its inode and its time of change. A mount can renumber the one, and `chown` or a new label sets the other, so either would put a plain restart behind.
A copy under another path has the bytes and the times of a folder that was moved to another disk. To doubt it was tried, and `TestOnlyACopyInTheFoldersPlaceIsDoubted/moved` failed:
each such move lost windows, and needed `accept-loss` if the branch had anonymous batches or a producer that had finished.

**A folder that goes back alone** now shows in all four cases, and so does one that is emptied. **Found by** a second reader: the argument below needs every byte to be the same, and that held only because a branch wrote nothing outside its folder.
It now notes each producer's last batch in `FILE.progress`, beside its identity, after the log's sync and before the receipt. A start owes what the folder lacks of those. A moved folder lacks nothing, and so is not doubted.
The note can only be too old, so it needs no sync, and no failure of it stops anything. It has the generation, so that a stale one cannot undo an accepted loss, except in [bug 612](612-a-stale-note-on-a-former-machine.md).
Tests: `branch/note_test.go`, and `launch.TestABranchThatIsKilledAndEmptiedIsBehindWithoutAMark` with real processes.
It costs one write to the page cache for each group of batches: on a busy machine 12 µs with two producers, and 1 ms with 500. After 60 kills under eight producers a real branch was never behind.
A fleet whose folders are all deleted, and which starts again with the same identities at the same paths, now needs `accept-loss`, unless the notes are deleted too.
So does the README's example if only `data` is deleted, which cannot be told from a lost disk. The README now says to delete `pki` too.
A restore that is rehearsed under another path with the same identity file, and is sent an update, leaves the real folder owing that batch until `accept-loss`. The guide now says to rehearse with a copy of the file.
Two clones that share one identity file and one history each owe, at their next start, what the other has taken.
The lab's `Wipe` and `RestoreData` stand for a whole disk, so they remove the note, and a twin has its own.

**The note first caused two bugs.** **Found by** the tester of that fix, with real processes.

- Its debts came with no tip, so a loss was dated from the producer's last batch on the old disk, or from the beginning if that did not know the producer. A restore then lost windows from long before the backup, for good.
  The note now has the `history`, and the event that owes has `owe_after`, the seq at which the two parted. An earlier build ignores that, and loses more windows. Test: `e2e.TestTheNoteSpoilsNoWindowFromBeforeTheLoss`.
- A gap logged no run if the note had made its debt already. If the whole machine then went back and took the replay, no tip told it of the loss, and the batch's first window was exact and empty.
  A gap in a debt that has no claim now logs a run, once in a process. Test: `e2e.TestAGapInADebtOfTheNoteSpoilsTheWindowsOfAnotherDisk`.

**A later tester found two more,** with real processes. Neither gave a wrong answer.

- A start on an empty or older folder, as comes before a restore, replaced the note's history, so the restore lost old windows. Such a start now leaves the note until it takes a batch. If it does take one, those windows are still lost.
  Test: `e2e.TestStartsOnWorseFoldersBeforeARestoreSpoilNoWindow`.
- A backup has no generation, which is [bug 612](612-a-stale-note-on-a-former-machine.md).

The note shows nothing if it goes back with the folder, cannot be written, or lacks the batches: those of an earlier build, or the last 30 s or so before a power cut.
An empty folder under another path ignores it, or a second fleet that is tried out with the same identities would need a person. `branch.TestAnOldFolderThatTheNoteDoesNotShowIsDoubted` has these cases.

**A disk that came in mid-replay** took the next replayed batch for its producer's call, and was counted until the client had read the receipt and sent its newest batch. **Found by** a second reader of [bug 571](571-another-disk-in-mid-replay.md).
Each batch but the newest now names the epoch that saw the newest, in `Treetop-Replay-Epoch`. So does the batch that the Go client repeats to compare disks. In another epoch the branch refuses it with 412 before the store hears of it.
Test: `branch.TestADiskThatComesInMidReplayTakesNoOldBatchForACall`. It costs one header, and a short pause if the branch restarts in mid-replay. An earlier build at either end behaves as before.

**Still open.** If no coordinator saw the lost batches and no producer has called yet, the disk has the same bytes as one that was never sent them.
Waiting for every producer after every start would keep a branch out for one that has finished. A snapshot of the whole disk keeps its times of birth, and takes the note back with it. A new disk has neither, and knows no producer.

Waiting without limit for the shippers alone, who have promised to call, was tried. Three of the coordinator's eight tests about feeds then failed, among them `TestABranchThatKeepsRestartingStillMissesItsShipper`.
A branch whose shipper had stopped was left out of every answer after a plain restart, until a person started or retired the shipper. It is promised to be counted, and listed as `not_fed`.

So take two runs. In one, a branch is cut off, takes nothing, and is killed. In the other it takes a batch first, and its disk is put back. Afterwards every node has the same bytes in both.
Counting the branch is wrong in the second. Not counting it means that in the first, a plain restart, it waits for a producer that may never call.

Acknowledging only what a coordinator has seen would end that, but a branch must take updates while it is cut off.
A restore is no evidence either: it does not show that any batch was lost. So a restored folder that is replaced by a plain copy is this same case, and cannot be told from the right disk being put back.

What can be done is to keep the unseen batches few. A connected branch used to show them only at the next poll, up to 5 s later, even when it was stopped in good order, which is how most disks are replaced.
It now knocks for a poll before it stops, and at a producer's first batch, so that the mark names each producer that an old disk must wait for.
An idle shipper calls every 5 s. An idle Go `Producer` sends its last batch again at each `Flush`, which shows a gap; it has no timer of its own.

**Also open:** a disk that has noticed its loss is counted after the replay, though a producer that neither it nor the mark knows may have lost batches too.
Take two runs in which a branch is cut off, takes a batch of `p`, and goes back to its old disk, and `p` shows the gap and replays. In one of them a new producer also sent a batch during the cut, and has been quiet since. Every node has the same bytes in both.
Counting the branch is wrong in that one. Not counting it means that no replay ever repairs a branch without a person, though a node with an old disk is promised to catch up.

Waiting for `accept-loss` after any evidence of an old disk was tried. Of 113 of the coordinator's tests about losses, 12 then failed, among them `TestAfterARevertWithMemoryAReplayIsNotNewTraffic`, which showed [bug 26](026-reverted-with-memory.md) and demands that a replay is enough.
Waiting only after a gap fails that test too. It would pass if a revert with memory were spared, but that has the same two runs, and any other lost disk would still need a person.

**Also open:** a replay that leaves no gap ends the wait for its producer at once. [Bug 493](493-restore-advised-a-gapless-replay.md) has the argument, and `store.TestAReplayThatLeavesNoGapIsNotCountedBeforeItsEnd` shows it.

**Also open:** batches that a coordinator had seen are missed too, while no running coordinator has its marks. In a move to etcd the old coordinator was stopped, a new one began an empty etcd, and a branch came back with an empty disk.
Answers were exact without its batches until the old coordinator had joined. **Found by** a tester's lead, which another reproduced with real processes.
Take two runs. In one that branch has never run, and in the other it has lost its disk. The marks are only in the old `fleet.db`, so every node that runs has the same bytes in both, and the first run is an ordinary new branch, which must count.
Other branches could show by their stamps that the fleet is older than this etcd, but not that this branch had run, and a fleet of one has no others. The same holds if the only coordinator has lost its disk as well.
The guide now says to move the old coordinator first. `coordinator.TestANewCoordinatorThatBeginsEtcdDoesNotCountAnEmptiedBranch` shows the case.

**Also open:** batches that one coordinator has counted are missed by another that it could not tell. An answer leaves once its marks are on the coordinator's own disk, and they reach the others through etcd.
One coordinator was cut off from etcd, and counted three batches of a branch that reached only it. The branch went back to a snapshot, and reached only the other, which gave an exact answer without them.
So it did while etcd was down, if it had been paused while the first counted the batches and was killed. **Found by** the tester of the core, with real processes.
The second coordinator, etcd and all branches have the same bytes as in a run in which those batches were never sent, and the branch was only restarted. Two cures were tried in rough form.

- A coordinator that cannot read etcd gave no answer while it had a branch whose process had begun since its last read. That stopped the wrong answer only until etcd was back, since the mark was still only on the stopped coordinator's disk.
  It did nothing for the cut. And a plain restart of a branch then cost every exact answer of an outage: `TestAnswersGoOnWithoutEtcdWhileHalfOfTheBranchesHaveNotRestarted` failed.
- A coordinator gave no answer unless it reached etcd, as it would have to if its marks were stored there first. `TestWhileEtcdIsDown` and five more tests of answers without etcd failed. The batches were still lost unnoticed, as unseen ones.

Leaving the marks with most branches before an answer was not tried. It would take a fourth round trip, and a fleet of one has no other branch.
`e2e.TestABranchIsNotCountedWithoutBatchesThatAnotherCoordinatorHasCounted` shows the cut, the outage, and the time after it.

**Test.** `test/e2e/disks_rollback_producers_test.go`, in which `TestADiskThatLostOnlyUnseenBatchesIsNotCounted` and `TestADiskThatIsKnownToBeOldIsNotCountedWithoutAnUnknownProducer` are the open parts; `e2e.TestQuestionsWaitForTheShippersAfterAStart`.

**Cost.** After a loss, a branch with a producer that has finished for good needs `accept-loss`. A producer that opens with a wrong number has that effect too.
After a start a branch is late for questions until its shipper calls, which it does every 5 s, or for 15 s if the shipper has stopped.
A stop takes up to 2 s longer if the branch has batches that no coordinator has seen, and its link has just been cut.

**A copy that was behind already** doubted nobody again, so it counted without the batches of a producer that had called before the copy was made. Evidence about a producer that has called now starts the wait afresh.
Test: `store.TestACopyThatWasBehindAlreadyWaitsForItsProducersAgain`. `treetop lab check` now also holds a disk that has shown a gap to every producer that it knows.

That left the copy whose only evidence was of a producer that it was still waiting for. It cannot tell that from a plain restart in mid-replay, so both now wait for every producer that has not called since the start.
A restart with no new evidence doubts nobody. Test: `store.TestACopyThatWasMadeWhileBehindMayBeOlderStill`.

Such a copy still doubted nobody if it already owed all that the mark had. Nor did it doubt an anonymous sender, or a producer that had asked for its number, whose batch came while it was behind.
It now does, so a restart in mid-replay that is followed by new evidence needs `accept-loss` if there were such batches. Tests: `store/adoption_test.go`.

**Two producers were spared the wait.** One whose last batch came after the point where the histories seem to part was taken to have called, though that batch may be the old disk's own. Now only a call since the start counts, unless the disk already has all that the mark has.
And nobody waited for anonymous senders, who cannot call. An old disk that has anonymous batches now needs `accept-loss`, however long ago they came.
Tests: `store.TestABatchFromBeforeTheStartIsNoCall`, `store.TestAnOldDiskWithAnonymousBatchesWaitsForAPerson`.

**Tests that are gone.** Commit `d4c93f35` took out `TestACopyOfARunningBranchShowsIfItIsWrittenOverTheFolder` and `TestAnOldFolderThatTheNoteDoesNotShowIsDoubted`. Commit `02d567ec` took out `TestANewCoordinatorThatBeginsEtcdDoesNotCountAnEmptiedBranch` and `TestAnswersGoOnWithoutEtcdWhileHalfOfTheBranchesHaveNotRestarted`.
