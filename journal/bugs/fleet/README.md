# The roster, marks and etcd: bugs

| Bug | Subject |
| --- | --- |
| [1](001-move-to-etcd.md) | The move to etcd dropped confirmed changes |
| [2](002-etcd-lost-its-disk.md) | An empty etcd made a restarted coordinator forget |
| [3](003-leaving-etcd.md) | A coordinator without its etcd forgot everything |
| [4](004-old-roster-file.md) | A restart put an old roster file back in force |
| [5](005-coordinator-with-an-old-disk.md) | A coordinator with an old or empty disk answered on an old roster |
| [6](006-damaged-fleet-db.md) | Damage to fleet.db was believed |
| [17](017-cut-off-from-etcd.md) | A coordinator that was cut off from etcd answered on an old roster |
| [18](018-unsaved-mark.md) | A mark that had been answered was lost in a kill |
| [21](021-an-old-acceptance.md) | An old disk's accepted loss excused a newer one |
| [54](054-many-revocations.md) | Etcd refused revocation number 8,787 |
| [63](063-damaged-hints.md) | Damaged hints stopped a coordinator |
| [83](083-lowered-rate.md) | A lowered rate in the roster was ignored |
| [100](100-a-change-without-a-witness.md) | A lost change that no branch has witnessed |
| [101](101-used-invitation-comes-back.md) | A used invitation worked again after a restore |
| [121](121-renewal-pushed-out.md) | A renewal could cost a branch one of its coordinators |
| [166](166-the-version-of-an-accepted-roster.md) | Accept-roster could name another edit's version |
| [173](173-a-debt-lost-with-its-disk.md) | A loss that only a gap had shown was forgotten with the disk |
| [186](186-a-restart-voided-reports.md) | A coordinator's restart left a branch unbounded |
| [195](195-no-longer-alone.md) | A coordinator wrongly took itself for the only one |
| [196](196-witnesses-that-deny.md) | Witnesses that deny a change |
| [197](197-an-unknown-seat.md) | A coordinator whose seat the others do not know |
| [198](198-no-answer-without-a-majority.md) | No answer without etcd and half of the branches |
| [199](199-a-dead-coordinators-seat.md) | A dead coordinator keeps changes from being confirmed |
| [293](293-a-closed-terminal.md) | Closing a terminal put an old roster file back |
| [298](298-a-reload-undid-a-later-edit.md) | A reload undid an edit that came after it |
| [310](310-rosters-on-their-way-in.md) | Rosters on their way in could take a coordinator past its memory |
| [321](321-own-work-counted-against-etcd.md) | A busy coordinator took its own work for etcd's silence |
| [325](325-an-old-file-passed-for-new.md) | A start applied an old roster file over confirmed changes |
| [326](326-stamps-after-a-theft.md) | After a theft, an old or empty disk went unnoticed |
| [327](327-a-member-without-a-leader.md) | One etcd member without a leader stopped every change and every start |
| [328](328-an-upgrade-without-history.md) | An upgrade applied a roster edit that was taken back |
| [330](330-no-mark-while-settings-differ.md) | No mark was raised while a branch's settings differed |
| [331](331-restarted-without-etcd.md) | A cut-off coordinator that was restarted without etcd answered on an old roster |
| [332](332-an-accepted-loss-came-back.md) | An accepted loss came back from an old copy of a mark |
| [333](333-a-hello-that-never-ended.md) | A branch with many producers on a slow link never finished its hello |
| [334](334-left-etcd-before-another-came.md) | A coordinator that has left etcd does not know of one that starts later |
| [341](341-a-leftover-roster.md) | An upgrade put a leftover roster in place of etcd's first one |
| [342](342-a-backup-under-a-running-coordinator.md) | A running coordinator overwrote a `fleet.db` that was put back |
| [345](345-a-witness-after-a-rotation.md) | After a rotation, a refused branch never showed its stamp |
| [346](346-earlier-builds-never-restarted.md) | Branches of an earlier build counted as never restarted |
| [347](347-a-start-on-a-full-disk.md) | A coordinator with etcd did not start on a full disk |
| [348](348-a-kill-before-the-first-doubt.md) | A kill just after `fleet.db` was made ended the wait for witnesses |
| [349](349-an-edit-at-an-outdated-start.md) | An outdated coordinator applied its roster file at a start |
| [365](365-an-unrelated-write-off.md) | Any `accept-roster` voided the stamps from before a theft |
| [366](366-a-suspended-coordinator.md) | A suspended coordinator took restarted branches for steady |
| [372](372-a-roster-that-grew.md) | A roster at the size limit was stored and could not be read |
| [373](373-a-clock-ended-seats.md) | A clock that was far ahead ended the other coordinators' seats |
| [375](375-two-etcds.md) | Coordinators on two etcd clusters miss each other's changes |
| [390](390-a-roster-gave-way-unseen.md) | A roster that had served gave way unseen to one that did not descend from it |
| [391](391-its-own-file-was-set-aside.md) | A coordinator that was short of descriptors set aside its own `fleet.db` |
| [392](392-a-pilot-or-a-move.md) | An old lone folder replaces a first roster that is right, if it knows all of its branches |
| [395](395-a-seat-that-no-longer-bound.md) | A coordinator whose disk was full resumed a seat that no longer bound |
| [396](396-an-apart-coordinator-stored-changes.md) | A coordinator that was apart stored the changes that it refused |
| [397](397-the-only-coordinator-was-apart.md) | The only coordinator took its own last seat for another's |
| [415](415-a-clean-stop-left-a-seat.md) | A clean stop on a full or slow disk left a seat that no folder would end |
| [416](416-a-full-disk-passed-for-death.md) | A running coordinator whose disk was full was written off as dead |
| [417](417-a-full-disk-keeps-a-seat.md) | A coordinator that is stopped on a full disk keeps its seat if its folder is then copied |
| [418](418-a-hung-disk-passes-for-death.md) | A coordinator that cannot save stays written off |
| [420](420-a-refuted-file-was-promoted.md) | A stale file that had never given an answer became version 2 |
| [421](421-two-first-rosters-raced.md) | Two first rosters that reached an empty etcd together were chosen by their bytes |
| [422](422-a-stale-file-stops-a-move.md) | A stale file that never gave an answer can stop a move to etcd |
| [424](424-a-reload-just-after-a-start.md) | A reload just after a start applied nothing |
| [427](427-a-waiting-reload-undid-an-edit.md) | A reload that waited for the branches undid an edit |
| [501](501-a-sign-of-life-slowed-a-stop.md) | A sign of life cost a stop one more write |
| [502](502-a-restart-on-a-full-disk.md) | A coordinator that was restarted on a full disk was written off while it ran |
| [504](504-put-back-between-two-dials.md) | A coordinator that is put back between two dials is shown no stamp for a minute |
| [510](510-a-later-revocation-was-written-off.md) | A later revocation was written off unseen |
| [511](511-an-early-edit-buried-version-1.md) | An edit before any branch had dialled buried the fleet's version 1 |
| [512](512-a-clock-ended-the-seat-of-a-wiped-etcd.md) | A clock that is far ahead ends a seat of a wiped etcd |
| [515](515-old-tips-piled-up.md) | Old tips piled up in a mark's records, and a restart found no room for them |
| [516](516-an-earlier-write-off-covered-a-revocation.md) | An earlier write-off covered a later revocation |
| [517](517-a-move-to-a-blind-roster.md) | A move to a blind roster needed a person |
| [519](519-a-move-covered-an-unheard-branch.md) | A move to a blind roster covered a branch that the folder had not heard |
| [521](521-an-empty-etcd-was-begun-without-witnesses.md) | An empty etcd was begun without a wait for witnesses |
| [522](522-a-renumbered-roster-forgave-all.md) | A roster that was renumbered forgave every revocation |
| [523](523-a-new-fleet-waited-for-witnesses.md) | A new fleet waited for witnesses if a branch dialled twice |
| [545](545-a-recent-folder-on-an-empty-etcd.md) | A recent folder that had missed a change began an empty etcd without a wait |
| [546](546-an-old-etcd-was-believed.md) | An etcd from a snapshot was believed without a wait for witnesses |
| [547](547-a-late-first-branch-began-no-wait.md) | A first branch that came late began no wait for witnesses |
| [560](560-a-renumbered-roster-was-no-news.md) | An answer named an old version of a roster that had been changed back |
| [565](565-an-outdated-coordinator-confirmed-changes.md) | An outdated coordinator confirmed changes that its recovery undid |
| [566](566-a-revoked-machine-was-read.md) | What a revoked machine sent after its revocation was served |
| [567](567-an-early-snapshot-of-etcd.md) | An early snapshot of etcd passed for a new fleet |
| [568](568-a-thief-raised-a-mark-before-any-witness.md) | A revoked machine raises its branch's mark before any witness has come |
| [574](574-a-reload-undid-an-edit-that-changed-nothing.md) | A waiting reload undoes an edit that changed nothing |
| [575](575-an-edit-fails-a-crowd.md) | While etcd is slow, an edit fails the questions of a crowd |
| [576](576-a-stray-coordinators-stamp.md) | A stray coordinator's stamp stops all answers (open) |
| [577](577-a-late-refusal-after-accept-roster.md) | A refusal came late as `accept-roster` ended a wait |
| [585](585-a-pause-used-up-the-wait.md) | A pause used up the wait for witnesses |
| [586](586-an-older-stamp-ended-the-wait.md) | An older stamp ended the wait for witnesses for good |
| [587](587-an-empty-disk-invited-during-its-wait.md) | An empty disk confirmed invitations and joins during its wait for witnesses |
| [588](588-no-start-on-a-full-disk.md) | A lone coordinator did not start on a full disk |
| [596](596-accept-roster-gave-up.md) | `accept-roster` gave up during the wait for witnesses |
| [964](964-a-roster-file-went-back.md) | A roster file that had gone back was applied |
| [965](965-a-far-coordinator-starved.md) | A coordinator far from etcd lost every race |
| [971](971-an-accepted-loss-came-back.md) | A returning coordinator revived an accepted loss |
| [973](973-a-false-start.md) | A store that a file had just begun beat the true one |
| [974](974-an-exported-roster-came-back.md) | An exported roster file came back and was applied |
| [975](975-success-without-a-store.md) | A reply did not say that a change was not safe |
| [976](976-members-of-etcd.md) | One member of etcd could stop the answers |
| [977](977-doctor-passed-an-uncounted-branch.md) | The doctor passed a branch that was in no answer |
| [978](978-new-defaults-shut-a-branch-out.md) | New default counters shut a branch out |
| [979](979-twins-apart.md) | Twins and clones that never met were both counted |
| [980](980-the-earliest-stores.md) | An upgrade missed what the earliest coordinators had in etcd |
| [982](982-marks-and-other-coordinators.md) | One coordinator's marks held up another, or were hidden from it |
| [985](985-a-move-to-etcd-in-the-wrong-order.md) | A move to etcd in the wrong order can hide a loss |
| [986](986-etcds-memory.md) | Etcd outgrows the manual's 2 GB |
| [1041](1041-a-join-copied-a-mistyped-retention.md) | A join copied a mistyped retention |
| [1350](1350-branches-kept-lost-settings.md) | Branches kept settings that the store had lost |
| [1355](1355-etcds-authority-was-read-once.md) | A changed `--etcd-ca` was not read again |
| [1358](1358-a-backups-settings-passed-for-current.md) | A backup's settings passed for those in force |
| [1359](1359-a-clone-on-etcd.md) | A clone on etcd did not stop the lone original |
| [1360](1360-polls-were-five-seconds-apart.md) | No poll came within 5 s of the last |
| [1551](1551-a-woken-coordinator-repeated-a-command.md) | A woken coordinator repeated a command |
| [1209](1209-a-fast-clock-forgave-later-batches.md) | An acceptance by a fast clock forgave later batches |
| [1361](1361-accept-gaps-passed-over-a-branch.md) | `accept-loss --gaps` said nothing of a branch that was down |
| [1372](1372-an-old-coordinators-revocation.md) | An upgraded coordinator missed a revocation by an old one |
| [1373](1373-a-yes-wrote-off-more.md) | A yes to `accept-roster` wrote off more than was shown |
| [1367](1367-verify-passes-over-small-files.md) | `verify` passed over some small files |
| [1363](1363-no-stamp-beside-the-identity.md) | A coordinator's identity is no witness |
| [1368](1368-a-lost-join-has-no-receipt.md) | A lost join that revoked nothing has no receipt |
| [1369](1369-a-slow-etcd-beside-a-busy-coordinator.md) | A save through a slow etcd is late beside a busy coordinator |
| [1559](1559-twins-that-were-polled-in-step-went-unnoticed.md) | Twins that were polled in step went unnoticed |
| [1750](1750-accept-loss-waited-ten-minutes.md) | `accept-loss` waited ten minutes for a dead coordinator |
| [1751](1751-two-stores-stayed-in-force.md) | Two stores of one fleet stayed in force |
| [1752](1752-an-old-coordinators-invitation.md) | An upgraded coordinator missed an invitation by an old one |
| [1753](1753-doctor-passed-an-unverified-coordinator.md) | `doctor` passed a coordinator that had no store |
| [1754](1754-an-answer-outlived-a-revocation.md) | An answer outlived a revocation, a join or an accepted loss |
| [1755](1755-twins-at-three-coordinators.md) | A twin that reached two coordinators was counted |
| [1756](1756-a-rollback-forgot-the-coordinators.md) | A rollback forgot the coordinators' addresses |
| [1757](1757-a-thiefs-report-outlived-the-rotation.md) | A thief's report outlived the rotation |
| [1950](1950-a-copied-folder-freezes-the-note.md) | A copied folder freezes the note |
| [1952](1952-the-note-of-a-first-roster-is-dropped.md) | The note of a first roster is dropped |
| [2000](2000-a-thiefs-marks-after-a-missed-rotation.md) | A coordinator that had missed a rotation took a thief's marks |
| [2001](2001-an-answer-outlived-its-sources.md) | An answer still outlived its sources |
| [2002](2002-a-command-waited-for-a-hung-coordinator.md) | A command waited for a hung coordinator |
| [2010](2010-an-upgraded-note-had-no-digests.md) | An upgraded note had no digests |
| [2011](2011-a-rehearsals-note-stops-the-move-open.md) | A rehearsal's note stops the move (open) |
| [2012](2012-a-second-move-leaves-the-note-behind.md) | A second move leaves the note behind |
| [2013](2013-a-second-loss-accepted-elsewhere.md) | An answer outlived a second loss that was accepted elsewhere |
| [2281](2281-the-doctor-missed-an-added-coordinator.md) | The doctor never tried a coordinator that the settings added |
| [2461](2461-a-coordinator-deleted-its-own-note.md) | A coordinator deleted its own note |
| [2483](2483-the-doctor-counts-a-coordinator-twice.md) | The doctor counts a coordinator with two addresses twice |
| [2505](2505-a-forgotten-acceptance-drops-every-view.md) | A forgotten acceptance takes every missing branch's bounds |
| [2760](2760-accepted-losses-held-a-question.md) | Accepted losses held a question past its deadline |
| [2761](2761-a-large-roster-could-not-move.md) | A large roster could not move to the present etcd records |
| [3281](3281-forwarding-passed-on-a-revoked-branch.md) | A standby passed on the counts of a branch that it had revoked |
| [3282](3282-status-panicked.md) | `treetop status` panicked |
| [3481](3481-a-standing-answer-got-503.md) | A standing question got 503 after an accepted loss |
| [3482](3482-a-url-that-nobody-can-dial.md) | A coordinator was named by a URL that nobody can dial |
| [3702](3702-upkeep-chose-the-active-one.md) | Upkeep chose the active coordinator |
| [4001](4001-a-closed-branch-was-seen-only-in-memory.md) | Only one coordinator's memory knew that a closed branch had been heard |
| [4002](4002-a-rollback-count-went-to-other-coordinators.md) | A coordinator's count of rollbacks went to the others, in its heads |
| [4252](4252-an-old-command-wiped-settings.md) | A command of an earlier release cleared the settings that it did not know |
| [4267](4267-close-until-ended-nothing.md) | `close --until` did not end a closure that had begun |
| [4268](4268-closures-filled-the-roster.md) | Closures that had ended filled the roster |
| [4269](4269-a-capital-hid-the-closures.md) | A header with capitals opened every shop |
| [4273](4273-no-alert-for-coordinators-apart.md) | No alert fired for coordinators that could not reach each other |
| [4003](4003-an-unverified-answer-was-kept-as-exact.md) | An answer from while etcd was away was later given as exact |
| [4009](4009-a-standby-kept-or-passed-on-the-wrong-question.md) | A standby passed on a poor CSV report, and kept its first questions |
| [4011](4011-a-closed-branch-was-heard-and-forgotten.md) | A restore forgot that a closed branch had been heard, and an old release was never heard |
| [4016](4016-a-report-on-an-old-month-skipped-the-store.md) | A report on a month from before the retention skipped the fleet's store |
| [4052](4052-a-stale-month-passed-for-whole.md) | A stored month stayed whole after its shop's past had changed |
| [4053](4053-an-unfinished-month-was-stored-whole.md) | A fast coordinator stored an unfinished month as whole |
| [4054](4054-a-flawed-month-emptied-earlier-ones.md) | A flawed first month made the earlier ones empty and whole |
| [4055](4055-a-hung-peer-stopped-stored-totals.md) | A coordinator that waited for another stored no more totals |
| [4056](4056-damage-to-totals-stopped-a-coordinator.md) | Damage to the stored totals killed a coordinator, or ended all storing |
| [4057](4057-a-backup-replaced-the-only-totals.md) | A backup replaced the only copy of a removed shop's totals |
| [4058](4058-stored-counters-were-mislabelled.md) | Stored totals were read under other counters' names |
| [4059](4059-a-change-of-zone-moved-the-past.md) | A change of zone moved months that had been counted |
| [4202](4202-a-day-read-during-an-import-stayed-incomplete.md) | A day that was fetched during an import stayed incomplete |
| [4277](4277-a-torn-line-spoilt-a-lost-disks-months.md) | A torn line on a new machine spoilt every stored month |
| [4601](4601-kept-logs-spoil-a-stored-month-open.md) | Logs that are read again after a dead disk make a stored month incomplete (open) |
| [4500](4500-a-restore-forgot-an-accepted-loss.md) | A restore forgot an accepted loss |
| [4501](4501-a-removal-after-a-restore-went-unnamed.md) | A removal after a restore went unnamed |
| [4285](4285-a-standing-answer-was-younger-than-its-window.md) | A standing answer was younger than its window |
| [4060](4060-an-older-build-left-a-stale-total.md) | A total that b2086de3 left stale passes for whole until its shop answers |
| [4503](4503-an-accepted-loss-and-a-whole-machine.md) | An accepted loss is forgotten when a coordinator's whole machine goes back |
| [4504](4504-a-removal-that-a-backup-hides.md) | A removed shop goes unnamed if the backup is older than its first count |
| [5151](5151-a-region-looked-whole-without-a-removed-shop.md) | A region looked whole without a removed shop whose label was not stored |
| [5350](5350-an-accepted-gap-in-a-stored-month-is-forgotten.md) | After the upgrade, a removed shop's month with an accepted gap is stored |
| [5351](5351-a-later-gap-spoils-earlier-months.md) | After the upgrade, one old gap makes a shop's earlier months incomplete for good |
| [5353](5353-an-old-gap-whose-time-nobody-kept-open.md) | A flaw that was told to 0.3.0, and whose time nobody kept (open) |
| [5500](5500-rounds-were-repeated-with-all-branches-reachable.md) | Rounds were repeated with all branches reachable |
