# A branch's store and its producers: bugs

| Bug | Subject |
| --- | --- |
| [8](008-a-backup-replaced-the-good-one.md) | A backup replaced the only good one |
| [9](009-a-mistyped-retention.md) | A mistyped retention forgot counts for good |
| [10](010-a-bad-time-server.md) | A bad time server made a branch forget every key |
| [11](011-flush-of-a-dropped-batch.md) | `Flush` succeeded for a batch that was dropped |
| [12](012-the-newest-segment-lost.md) | A folder without its newest log file passed for sound |
| [13](013-the-last-batch-damaged.md) | Damage to the last acknowledged batch passed for a torn write |
| [14](014-a-folder-taken-from-its-branch.md) | Two branches wrote to one folder |
| [15](015-other-peoples-files.md) | The store took other files for its own |
| [19](019-lost-numbers-used-again.md) | New batches under lost numbers hid a loss |
| [20](020-an-old-disk-counted-too-soon.md) | A disk that was known to be old counted too soon |
| [22](022-anonymous-batches-hidden.md) | An old disk hid anonymous batches |
| [23](023-a-producer-after-the-backup.md) | A restored branch counted without a producer that began after the backup |
| [24](024-a-forgetful-producer.md) | A producer that had forgotten its number vouched for a restored branch |
| [25](025-the-surviving-twin.md) | The twin that lacked batches was counted |
| [26](026-reverted-with-memory.md) | A machine that was reverted with its memory hid its loss |
| [27](027-windows-over-a-loss.md) | Windows over a loss were exact and false |
| [28](028-a-replay-without-a-gap.md) | A replay that showed no gap moved batches to another window |
| [29](029-a-pause-and-a-reboot.md) | A paused machine that rebooted counted batches in an earlier hour |
| [30](030-torn-at-a-block-end.md) | A write torn at the end of a log block lost one entry and kept the next |
| [36](036-one-update-vouched-for-all.md) | One update vouched for the counters of a whole batch |
| [48](048-a-thief-erased-a-branch.md) | A thief of the coordinators' identity could erase a branch, or shut it out |
| [50](050-a-link-named-lock.md) | `verify` and `restore` emptied whatever `lock` linked to |
| [61](061-no-start-on-a-full-disk.md) | A branch did not start on a full disk |
| [62](062-deleted-logs-held-open.md) | Deleted logs that freed no space |
| [64](064-one-damaged-block.md) | One damaged key or old baseline stopped all updates, all backups or the start |
| [65](065-too-many-producers.md) | Too many producers put a branch out of every answer |
| [79](079-a-busy-branch-dropped-a-pin.md) | A busy branch dropped a long question's snapshot |
| [87](087-what-verify-missed.md) | `verify` passed a damaged `generation`, and failed on a read-only disk |
| [105](105-a-gap-after-a-revert.md) | After a revert with memory, a plain producer's gap passes for its mistake |
| [106](106-a-replay-with-other-misses.md) | A batch that differed only in a later counter passed for a replay |
| [150](150-half-closed-sender.md) | A batch that applied was reported as cancelled |
| [158](158-kept-since-in-a-pause.md) | `kept_since` was too early during a pause |
| [159](159-a-damaged-key-stops-backups.md) | A damaged key stopped backups |
| [160](160-a-batch-shown-and-then-gone.md) | A start on a full disk showed a batch that a power loss could undo |
| [161](161-a-pin-after-two-million-keys.md) | A pin was lost once two million keys had changed |
| [162](162-more-memory-than-its-keys-need.md) | A small store held more memory than its keys accounted for |
| [190](190-two-tips-of-a-run.md) | A replay of one tip of a run passed for an earlier tip too |
| [191](191-cuts-filled-a-mark.md) | Cuts and restarts alone could fill a mark |
| [192](192-not-fed-was-overtaken.md) | A kept answer lost its `not_fed` |
| [205](205-a-stand-in-hid-a-loss.md) | An empty stand-in hid a loss |
| [212](212-a-planted-link.md) | Root's backup followed another user's link |
| [294](294-batches-without-digests.md) | Batches from before an upgrade are compared by number only |
| [296](296-a-second-loss-at-the-same-number.md) | A second loss that ended at the same number passed for the first |
| [340](340-a-backup-and-a-stale-file.md) | A backup of `fleet.db` made a stale roster file pass for an edit |
| [359](359-a-refused-stand-in.md) | A refused stand-in recorded its loss |
| [371](371-a-repeated-batch-excused-a-gap.md) | After an accepted loss, a repeated batch hid a gap |
| [374](374-an-old-branchs-overflow.md) | The overflow of a branch of `789d2df` became exact, and was a row |
| [383](383-a-copy-on-a-full-disk.md) | A copied folder did not start on a full disk |
| [384](384-no-digest-is-not-zero.md) | A faithful replay needed `accept-loss` if `789d2df` had taken some batches |
| [490](490-a-join-copied-a-mistyped-retention.md) | A new machine forgets by a mistyped retention that it has from its join |
| [491](491-stand-ins-replaced-the-good-backup.md) | A backup with stand-ins replaced the one that could mend them |
| [492](492-a-mistyped-counter-stayed.md) | A mistyped new counter shut a branch out for good |
| [493](493-restore-advised-a-gapless-replay.md) | `restore` told producers to replay in the way that makes a branch count too soon |
| [494](494-new-batches-passed-for-a-replay.md) | New batches with the contents of lost ones pass for their replay |
| [495](495-a-restart-found-the-same-copy.md) | A restart undid the acceptance of a copy that had started on a full disk |
| [496](496-a-counter-out-of-place.md) | A counter in the wrong place shut a folder out for good |
| [497](497-a-restored-folder-kept-a-shorter-retention.md) | A restored folder kept a shorter retention for the fleet's |
| [530](530-another-batch-under-a-used-number.md) | Another batch under a used number gets 200 and is dropped |
| [570](570-batches-of-an-interim-disk.md) | The Go client dropped the batches of an interim disk |
| [571](571-another-disk-in-mid-replay.md) | A disk that came in mid-replay never saw the newest batch |
| [572](572-the-batch-that-showed-the-gap.md) | The batch that showed a gap was not waited for |
| [612](612-a-stale-note-on-a-former-machine.md) | A stale note on a former machine undoes an accepted loss |
| [673](673-an-inherited-counter.md) | What a slot had inherited counted against its next key |
| [674](674-a-backup-of-a-shipped-branch.md) | A backup's log was misread if a shipper had written to it |
| [850](850-a-loss-after-blank-batches.md) | A loss after blank batches |
| [851](851-a-write-off-erased-late-lines.md) | A write-off erased late lines |
| [852](852-a-replay-counted-in-a-later-window.md) | A replay counted in a later window |
| [853](853-a-restore-always-counted-as-a-replayed-loss.md) | A restore always counted as a replayed loss |
| [854](854-late-lines-raised-lower-bounds.md) | Late lines raised lower bounds |
| [855](855-a-branch-forgot-its-stopped-shipper.md) | A branch forgot its stopped shipper |
| [856](856-settings-were-damaged-or-lost-unseen.md) | Settings were damaged or lost unseen |
| [857](857-lines-that-were-left-out-marked-the-wrong-window.md) | Lines that were left out marked the wrong window |
| [858](858-a-loss-passed-for-a-rise.md) | A loss passed for a rise |
| [859](859-a-start-over-a-quota.md) | A start over a quota |
| [860](860-a-bad-sector-stopped-all-updates.md) | A bad sector stopped all updates |
| [861](861-an-older-release-would-drop-new-records.md) | An older release would drop new records |
| [862](862-more-late-lines-were-written-off.md) | More late lines were written off |
| [863](863-a-replay-during-a-second-loss.md) | A replay during a second loss |
| [960](960-a-backup-after-damage.md) | A backup after damage replaced a good one |
| [961](961-a-partial-backup-on-standard-output.md) | A partial backup succeeded on standard output |
| [970](970-a-second-loss.md) | An old tip made a replayed loss count twice |
| [983](983-two-kinds-of-format-1.md) | Folders of the first release gave wrong windows |
| [1003](1003-a-tree-for-each-depth.md) | Ten questions by path took a branch to 800 MB |
| [1004](1004-directories-above-groups.md) | 450,000 groups were too many |
| [1005](1005-a-tally-from-before-the-horizon.md) | A large count in a reused slot crashed a branch |
| [1006](1006-pauses-that-outlasted-a-fault.md) | A branch refused updates for minutes after its disk was mended |
| [1007](1007-below-a-read-only-image.md) | A branch did not start below a read-only image |
| [1130](1130-a-producer-named-like-a-report.md) | A producer's name passed for the report of a loss |
| [1131](1131-a-producer-ended-the-wait-for-a-shipper.md) | Another producer ended the wait for a shipper |
| [1132](1132-a-wrong-path-passed-for-a-new-fleet.md) | A mistyped `--data` passed for a new fleet |
| [1133](1133-a-persons-word-outlived-its-restore.md) | `--no-new-producers` outlived its restore |
| [1134](1134-batches-beside-a-read-only-note.md) | Batches were acknowledged beside a read-only note |
| [1038](1038-a-backup-with-fillers-passed-for-whole-and-a-sound-one-failed-for-ever.md) | A backup with fillers passed for whole, and a sound one failed for ever |
| [1039](1039-a-branch-below-its-limit-was-full-during-a-move.md) | A branch below its limit was full during a move |
| [1040](1040-a-restore-by-root-left-files-that-the-branch-could-not-open.md) | A restore by root left files that the branch could not open |
| [1014](1014-replies-waited-for-a-hung-disk.md) | A hung disk stopped a branch's answers |
| [1015](1015-millions-of-new-keys-in-a-batch.md) | Batches of millions of new keys passed the memory |
| [1135](1135-new-batches-were-forgotten-at-a-restart.md) | A restart forgot which batches were new |
| [1136](1136-the-client-compared-one-batch.md) | The Go client compared only one batch |
| [1137](1137-an-old-producer-at-a-new-disk.md) | An old producer needed hours at a new disk |
| [1138](1138-a-flush-missed-anothers-error.md) | A `Flush` returned nil for increments that were left out |
| [1139](1139-a-flush-to-a-wrong-address.md) | A `Flush` to a wrong address never ended |
| [1140](1140-a-new-batch-passed-for-a-duplicate.md) | A batch that was called new passed for a duplicate |
| [1141](1141-a-producer-passed-for-a-shippers-outbox.md) | A producer passed for another outbox of a shipper |
| [1142](1142-a-late-report-undid-an-acceptance.md) | A late report undid the acceptance of its loss |
| [1044](1044-a-batch-could-skip-its-wait-in-a-flood.md) | A batch could skip its wait in a flood |
| [1046](1046-a-restore-awaited-a-shipper-that-had-finished.md) | A restore awaited a shipper that had finished |
| [1202](1202-a-rehearsal-dialled-the-fleet.md) | The rehearsal of a restore dialled the fleet |
| [1203](1203-blank-batches-hid-a-late-start.md) | Blank batches hid a late start |
| [1204](1204-lost-times-dropped-a-feed.md) | Losing the feeds' times dropped a stopped shipper |
| [1400](1400-a-hung-disk-while-a-loss-was-saved.md) | A disk that hung while a loss was saved stopped every reply |
| [1402](1402-a-damaged-spill.md) | A damaged spill of the undo log ended the branch |
| [1205](1205-flaws-died-with-the-disk.md) | A restore forgot gaps, late lines and write-offs |
| [1206](1206-a-mark-from-64-restarts-ago.md) | A mark from over 63 restarts ago reopened a loss |
| [1207](1207-a-replay-forgot-which-batches-were-new.md) | A replay forgot which batches were new |
| [1208](1208-a-lost-machine-takes-its-evidence.md) | A mark had too little of a machine that went back |
| [1210](1210-a-mark-did-not-show-late-lines.md) | Without the note, lost gaps and late lines left no trace |
| [1211](1211-a-retention-that-the-fleet-had-dropped.md) | A branch forgot by a retention that the fleet had dropped |
| [1214](1214-the-note-blurred-its-flaws.md) | The note blurred its flaws |
| [1215](1215-a-mark-forgot-a-write-offs-reach.md) | A mark forgot how far back a write-off reached |
| [1216](1216-an-old-note-passed-for-flawless.md) | An old note passed for one with no flaws |
| [1217](1217-a-dispute-was-forgotten.md) | A retention outlived the last coordinator that had it |
| [1557](1557-a-scan-copied-a-word-that-other-readers-set.md) | A scan copied a word that other readers set |
| [1803](1803-closing-a-snapshot-read-the-disk.md) | Closing a snapshot read the disk under the lock |
| [1600](1600-an-early-shipper-left-keys-out-unseen.md) | An early shipper left keys out unseen |
| [1601](1601-a-second-start-forgot-flaws.md) | A second start in one repair forgot the lost flaws |
| [1807](1807-the-oldest-hour-went-under-a-question.md) | The oldest hour went while a question was under way |
| [1605](1605-an-empty-folders-feeds-replaced-a-backups.md) | An empty folder's feeds replaced a backup's |
| [1606](1606-an-empty-start-spoiled-every-window.md) | One start on an empty disk spoiled every window |
| [1607](1607-an-old-digest-is-not-kept.md) | A mark from over 16,384 batches ago is not compared |
| [1904](1904-a-new-batch-pays-for-a-retried-one.md) | A new batch pays for a lost one that came in a retry |
| [1609](1609-holes-in-the-mends-of-restores.md) | Holes in the mends of restores |
| [2052](2052-a-second-start-in-a-repair-spoiled-old-windows.md) | A second start in a repair spoiled old windows |
| [2061](2061-a-slow-clock-disowns-a-retry-open.md) | A slow clock makes a true retry pass for another batch (open) |
| [2063](2063-two-arrivals-with-no-order.md) | A new batch still pays for a retried one, if the clock cannot order them |
| [2800](2800-a-late-tip-prolonged-a-loss.md) | A late tip made a replayed loss last until it came |
| [3642](3642-a-short-totals-file-stalled-reports.md) | A totals file that was cut short stalled every report |
| [3643](3643-damage-cost-backups.md) | Damage cost backups that were sound |
| [4255](4255-a-backup-disk-stopped-the-branch.md) | A dead or hung disk of backups stopped its branch |
| [4256](4256-damage-ended-timed-backups.md) | Damage ended timed backups, or passed unmentioned |
| [4257](4257-an-expired-tail-passed-for-damage.md) | Keys on disk that had all expired passed for damage |
| [4258](4258-anothers-backup-passed-for-own.md) | Another branch's backup passed for a branch's own |
| [4271](4271-verify-passed-over-two-files.md) | `verify` passed over the plans of imports and the feeds' times |
| [4201](4201-a-test-outran-upkeep.md) | A test's clock outran the store's upkeep |
| [4101](4101-questions-passed-a-branchs-memory.md) | A dozen questions took a branch to a gigabyte |
| [4102](4102-a-renamed-counter-inherited-a-space.md) | A renamed counter inherited another's counts by origin |
| [4103](4103-a-gap-hid-a-producers-own-other-key.md) | A gap hid a producer's own key `(other)` |
| [4104](4104-a-restored-shop-left-its-whole-month.md) | A restored shop left its whole month |
| [4105](4105-the-costliest-questions-pass-400-mb-open.md) | The costliest questions still take a branch past 400 MB (open) |
| [4109](4109-an-empty-backup-needed-a-person.md) | The restore of an empty backup needed a person |
| [4108](4108-other-spaces-pass-for-a-duplicate.md) | A log's batch with other counts by status passed for a duplicate |
| [2262](2262-a-restore-brings-back-an-accepted-gap.md) | A restore brings back an accepted gap |
| [5150](5150-other-spaces-pay-for-a-lost-batch.md) | A log's batch with other counts by status paid for a lost one |
| [5352](5352-going-back-refuses-an-honest-replay.md) | After going back to 0.3.0, an honest replay does not pay |
| [5250](5250-deep-urls-kept-upkeep-reading.md) | A few deep URLs kept upkeep reading all keys |
| [5251](5251-a-backlog-behind-a-snapshot.md) | A backlog behind a snapshot took a branch to 560 MB |
| [5252](5252-a-life-had-no-margin.md) | A life's memory had less margin than it varies by |
| [5452](5452-a-debt-of-many-producers-held-up-the-branch.md) | A debt of many producers held up the branch |
