# 393. The known issues at `bae4d86b`

This was `docs/known-issues.md` at `bae4d86b`, and is kept whole.

Worst first. Each number is that of a bug in [the journal](../README.md#bugs), and has a test that is expected to fail. `TREETOP_TEST_STRICT=1 go test ./...` shows them.

**An exact answer can be wrong, or data can be lost**

- **20.** A branch whose whole disk goes back to a snapshot, or is emptied, is counted without the batches that no coordinator had seen (those of a cut, or of the last 5 s before a kill), until their producer next calls. So is one whose folder alone goes back, if the file `.progress` beside its identity cannot be written, or lacks those batches after a power cut, on a full disk or under an earlier build, and one that starts on an empty folder under another path. That holds also where it has noticed a loss or a copy, for a producer that neither its disk nor a coordinator knows. Anonymous batches may never show. Batches that were seen are missed too if the only coordinator has lost its disk as well, by a new coordinator before the old one has moved to etcd, or by one that the coordinator which saw them could not tell, until that runs and reaches etcd again. And a branch that waits for a producer, even after `treetop restore`, counts in mid-replay if the producer opens with the branch's next batch or an earlier one, and not with its own newest. Keep the identity on another disk than the data, number your batches, go back with `treetop restore`, send the newest batch first, and replay with `Treetop-Replay-Epoch`, as the shipper and the Go client do.
- **296.** Such a branch is counted without them even after the producer has called, if that had used the numbers of an accepted loss again, the new loss ends at the same number, and the disk has seen no other batch refused under the next. After `accept-loss`, go on under a new producer name.
- **572.** After a restore, exact answers can lack the batch with which a producer opened, from the end of its replay until it sends that batch again, unless it sends `Treetop-Numbering: remembered`. That batch can then count in the wrong window. Send the header, as the Go client and the shipper do.
- **530.** A batch under a number that the branch has for another batch gets 200 and is dropped, as when an old disk returns after its numbers were used again. If no coordinator saw that batch and the disk shows no sign of being old, exact answers lack it. Send `Treetop-New-Batch`, and heed `differs` in the receipt, as the shipper and the Go client do. After `accept-loss`, go on under a new producer name.
- **196.** A coordinator that is cut off from etcd can answer without a confirmed roster change or revocation, if two branches that heard of it lie, or are reverted with their memory, and then dial only that one. Under four branches one is enough, and an old disk will do. Old disks will also do if they start while that coordinator's machine is paused, until its clock is put right. Stop such a coordinator, or ask one whose `treetop_ledger_up` is 1.
- **197.** So it can if the others do not know of it: etcd was wiped and they all have new folders, one was started on a clone of its whole disk from after the cut or just before, or one still runs an earlier build. Give each its own folder, and finish an upgrade before you change the roster.
- **512.** So it can if it began a wiped etcd on a new folder, etcd is then put back from a snapshot of a fleet that had run for over 14 days, and another on a new folder has a date that is over 14 days ahead, as had a coordinator that last wrote to the snapshot. Keep the coordinators' clocks right.
- **334.** So can one that is started without `--etcd`, if no other coordinator was running when it last saved what etcd had, and one has started since. Take `--etcd` away only from the fleet's only coordinator.
- **418.** A coordinator that is started without `--etcd` can answer without a confirmed change if `accept-roster --dead-coordinators` wrote it off while it was cut off from etcd or down, and it has saved nothing from etcd since. Run that command only while every running coordinator can reach etcd, and start one that it wrote off only with `--etcd`.
- **392.** The folder of a retired lone coordinator can replace a roster in etcd that was never edited, if it knows every branch that the fleet has heard. That looks like a move to etcd with a stale file. So can a new folder that ran without `--etcd` and saved no stamp of the fleet's roster. In such a move, a stale file wins if it has all of the folder's branches, and a removed one that has only connected since. Give a coordinator that joins a fleet an empty folder, and `--etcd` from its first start.
- **100.** If the only coordinator loses its disk, a revocation, roster change or join that no reachable branch had heard of is forgotten without notice. If the only such branches have yet to dial again, it is missed until they do after a snapshot of the whole disk that is under 3 minutes old is put back, or after a start on an empty disk that only new branches have reached, within an hour of signing the coordinator's certificate. That start can miss it with etcd too, if etcd has also lost it. Use etcd, or back up `fleet.db` after each change, at least when it is reported as unwitnessed.
- **546.** If etcd goes back to a snapshot, and no running coordinator has a change that it lost, one that starts can answer without that change until a branch shows the stamp. That needs its own `fleet.db`, written in the last 3 minutes, and a snapshot that is newer than the last renewal of that coordinator's seat, which comes each minute. Start the coordinator with the newest folder first, and the others when it is ready.
- **297.** If the only coordinator goes back to a backup from before 17 or more rotations, with its old `coordinator.pem`, the branches that have met the newest cannot show it a lost change. One can be enough if either end runs an earlier build. Two or six are if such a build wrote or granted the branch's identity, until the branch has renewed with both ends upgraded, which it tries within two minutes of a start. Exact answers then leave out an added branch, if every branch of the old roster missed the rotations. Back up `coordinator.pem` again after each rotation.
- **504.** If the only coordinator is put back from a backup within seconds, a branch that it refuses both before and after may not show it a lost change for up to a minute. That needs a branch of an earlier build. Keep the coordinator stopped for a minute when you restore it.
- **407.** A branch that has missed about 75 rotations of the authority, or 30 if it dials three coordinators, exceeds the share of a link of 128 Kb/s. From about 100 its handshakes often fail, and after 160 it cannot connect. If it restarts just as a coordinator goes back to an old disk, that can answer for a few seconds before it has heard this witness. While either end runs an earlier build, all of the fleet's rotations can count, and no restart is needed. Upgrade, and invite such a branch again.
- **375.** While coordinators use two different etcd clusters, as in a rolling move, one can answer without a change that another has confirmed, until a branch shows it the stamp. Change nothing until all have moved.
- **16.** Log lines can be lost with no sign in answers if a log that a stopped shipper last saw empty, or never saw, is written, truncated with no copy, and written again. A shipper that waits for its branch can miss such a log if its lines come and go between two tries. Keep rotated files.
- **357.** Lines that a server writes to a rotated log can be lost with no sign, if the shipper started after the rotation, stopped before those lines, and stays down until just that file is deleted. That needs a shipper that neither owns the log nor is root, as under the units, or a log on a network. Keep rotated files.
- **474.** A rotated log that is deleted before older ones, while the shipper is down and has not read it, is lost with no sign if the files have dates for names. So it can be if it is the newest, and the older files were changed since, or the first number was free before, or `copytruncate` made it and the lines have no times. So can a live log that it never saw, a rotated one that is emptied before it has seen that, or a file whose number a leftover one has too, if no other file shows that the numbers are not days. If the shipper returns within a minute of the rotation, the sign can take that minute to come. Delete only the oldest files. If the files have hours for names, an hour that was skipped just after `.00` can pass for a deleted file. So can the end of a month if they have days, and the last one that was read is changed later.
- **550.** Lines that a server writes to a deleted log while the shipper is down are lost with no sign. So they can be if it no longer has that file open, and something else changes in the folder before its next look. So are those written to a log that was moved to another folder while the shipper was down, or into one that it may not enter. Have the server reopen its log after each rotation.
- **551.** If logrotate has `delaycompress` and `shred`, and the file system keeps no times of birth, a rotated log that is deleted unread while the shipper waits for its branch can be lost with no sign. That needs two files that had no requests at the shipper's last look, and gained some, the second even after its rotation. Delete only the oldest files.
- **553.** If a log is copied and later emptied while the shipper is down or waits for its branch, the lines between the two are lost with no sign, as with `copytruncate`. A script that copies a quiet log with `cp -p`, and empties it a moment later, can make the counters partly counted though nothing was lost. Rotate by renaming.
- **580.** If an empty log gets some equal requests, is rotated, and begins again with the same ones in the same second, the first can be lost with no sign. That needs `copytruncate`, `renamecopy`, `rotate 0`, an `olddir` that the shipper is not told of, a stopped shipper on a file system with no times of birth, or a shipper that is away until the next rotation. The last also needs such a file system, a compressed file, or a second file that is no longer than the first. Rotate by renaming, or log something that differs for each request.
- **475.** Lines that a person copies from the live log to a rotated name can count again if they are from one second, were picked from up to three, or have no times that the shipper knows. That needs a name such as `access.log.1`, an empty rotated file, or a copy made before the shipper has seen the live file's first lines or just before a rotation. The last is enough for any lines that are mixed with others. So can a rotated file that is copied back to the live name, if its lines are from one second or have no such times, or only its first few are copied. Do not edit logs.
- **33.** A log whose times are rewritten can count again if they move by whole days or unevenly. So it can if they move by more than the file spans less two hours, and the shipper was stopped, the log was rotated meanwhile, or its files all begin with the same requests. A few lines can be skipped if a file is cut and added to during its rotation, while the shipper is stopped. Do not edit logs.
- **185.** If one batch added over 2^49 to one key and was refused while the shipper or the branch was of an earlier build, and its log is gone before the upgrade, those lines are missing from exact answers. If it ever logged `a key's counter is full`, ask about windows after its upgrade.
- **106.** If a lost batch or its replay was taken by `789d2df`, a batch that differs only in a counter after the second can pass for the replay. Replay the same batches.
- **294.** If a disk loses batches that it took under `368bc46`, other batches under their numbers can pass for the replay. Replay the same batches. A backup that has such batches needs `accept-loss` if it is restored after they were replayed elsewhere.
- **494.** If a producer goes back with the branch's disk, its new batches can pass for the replay of lost ones that had just the same contents. That needs a producer that does not send `Treetop-New-Batch`, or a revert with memory together with a restart, an earlier build or a retry of the last lost number. A restart of the branch before it meets a coordinator will do if a node runs an earlier build, or if each number since the lost disk's last few starts came to one of the disks in a retry that followed a start or a gap. With over 256 producers a revert with memory is enough, or such a retry of the last lost number. Restore only the branch's folder, never the whole machine.
- **490.** A machine that joins while the coordinator has a mistyped `--retention` gets that too. If an earlier build made the join, a folder that is brought to the machine forgets by that retention: 7 days after it has caught up if it was restored or copied to the same path, and otherwise at once. Check the settings that `treetop join` wrote before you give the branch its data.
- **105.** After a machine is reverted with its memory, the gap of a producer that does not send `Treetop-Numbering: remembered` shows no loss until the fleet has corrected the machine's time. It never does if the snapshot was under 30 s old, the machine boots first, or the hypervisor hides, and then the replay can count in the wrong window. Send that header, as the Go client and the shipper do.
- **29.** After a pause of a virtual machine, batches can count in an earlier window if its hypervisor hides from it and it boots before it has met a coordinator. Do not hide the hypervisor, and stop the branch before you pause its machine.

**Security**

- **118.** A node without `--tokens` takes a relay on its machine for a local program, if the relay adds no header and the node knows neither its user nor its process, or cannot see that process, as under the units. Strangers can then ask and send counts, and fetch a backup if the relay runs as root or as the node's user. Such a node also gives 503 while it is out of files, since it cannot tell who calls. Give the node `--tokens`, as `treetop join` does for a new branch.
- **566.** What a revoked machine sent to a coordinator that lacked its revocation can stay in the bounds of incomplete answers, until that branch answers again. That needs a cut from etcd of under 2 s, a clock that is behind, or an old disk on which the revocation is made again before any branch has shown that it was lost. Replace the machine, or take it off the roster.
- **610.** If `accept-roster` has written off a branch's join, `treetop invite` goes on showing the serial number from before it. To revoke that one after a theft leaves the stolen machine admitted. Revoke the one in `GET /v1/branches` too.
- **34.** With Varnish's stock log format, a `Host` header can add a request to another object's key. Install the settings in `deploy/caches`.
- **605.** At an nginx whose log format lacks the `map` of [`deploy/caches`](../../deploy/caches/nginx.conf), a request whose target is a whole URL with no path and a slash in its query, such as `http://shop.example?next=/cart`, counts under another key than at other caches. Browsers do not send such targets. Install that file again.
- **120.** Someone who sees a branch's packets and is nearer to the coordinator can keep that branch out of answers, if they can also forge addresses, or have the fleet's hash secret, as a revoked branch does. They can read and change nothing. Use a tunnel on such a path.

**Something stops, or needs a person**

- **111.** A shipper that has lost its folder stops until a person decides, if it starts after the branch's backup is restored, or if an earlier build made that backup, it was taken while the shipper read a backlog or replayed, its last log file is gone, or its last lines are equal requests that the file before has too, or are from a log's first second, which is all that a copy of it has. Otherwise start it before the restore, and it goes on by itself.
- **198.** While etcd is down, a coordinator gives 503 and no bounds if half of the branches are away too or have come back behind, if most have restarted meanwhile, or after 7 days. So does one that is cut off from etcd, or has yet to read it again, while another makes a change. Mend etcd, or restart the only coordinator without `--etcd`.
- **575.** While a read of etcd takes over 2 s, or 0.4 s with over four questions, or 0.1 s with over 64, a roster change or revocation can give 503 to the questions that are under way. Ask again, and keep etcd near.
- **199.** While a coordinator is dead and half of the branches are away, a roster change or revocation is in force but gets 503, "not confirmed". Start it again on its folder, or run `treetop accept-roster --dead-coordinators`.
- **417.** A coordinator that is stopped on a full disk while its folder knows of another that runs counts as dead, as in 199, until it is started with room on that very folder. A copy on a larger disk does not end that. Make room before you stop it, or run `treetop accept-roster --dead-coordinators`.
- **422.** A lone coordinator's first start with `--etcd` fails if a new coordinator began etcd with a stale file that lacks one of its branches and lists a retired one which still dials. Follow the error's advice, or move the old coordinator first.
- **103.** A coordinator that can write neither to its disk nor to etcd answers 503. If only etcd took its writes, and loses its disk as the coordinator is killed, the next one can bound a missing branch at an older snapshot than an answer had. Mend the disk, or use etcd.
- **104.** A coordinator whose store has lost a roster change gives 503 to questions, until a newer `fleet.db` is put back or a person runs `treetop accept-roster`. Meanwhile `/readyz` gives 200 and `outdated`. Look for `ready` in the body.
- **568.** A revoked machine that reaches a coordinator which lacks its revocation, before any branch has shown that or after eight more revocations, can leave the real branch `behind` by the thief's batches. The branch then also owes a loss whose acceptance that coordinator lacked. Run `treetop accept-loss`.
- **576.** A coordinator gives 503 once a branch dials whose first stamp came from a stray one, on an empty folder and with a roster file that the fleet never had. Nothing was lost then: run `treetop accept-roster`. Try branches out under another authority.
- **612.** If a branch's backup is restored on a machine that it ran on before a loss was accepted, it owes those batches again, and loses the windows since it left. Delete the `.progress` file beside the identity on a machine that a branch has left, or run `treetop accept-loss` again.
- **515.** A branch can owe `~untraced` though nothing was lost, after about seven restarts of coordinators that each followed further replacements of its disk. No answer is wrong. Run `treetop accept-loss`.
- **51.** While about 30 or more askers that are new to a coordinator leave large answers unread, another new asker's large answer can get 503 after a minute. Ask again, or withdraw their tokens.
- **130.** A first burst of new questions that is far more work than it seems can have healthy branches listed as `late`. The bounds hold. Ask again.
- **224.** A missing branch can be unbounded, though it was counted before, if the coordinator restarted after its disk had failed, stood still for 20 s or been too slow to save an answer in its question's time, with a much lower `--memory`, or on a `fleet.db` that was put in and has revoked a machine that it had heard. So can one that was taken off the roster while it was away, and put back over an hour later or with too many others for the memory, and a revoked one if any coordinator heard it after the revocation, or was killed within a second of that and stayed down for 3 minutes. No bound is wrong. Ask another coordinator, or wait for the branch.
- **540.** A question can get 429 for over two minutes, though it is asked again, if those that came before it are that much work for the slowest link. Keep asking, or give it a longer `wait`.
- **222.** A coordinator whose work waits seconds for a processor can take over 70 s to answer, and lose its connections. The bounds hold. Give it more cores.
- **505.** Many first-time questions at once about counts that are all equal can take a coordinator far past a small `--memory`, even with k = 150: with 256 MiB and 48 askers it peaked at up to 1.3 GiB. Leave it that much room.
- **110.** Answers may say "partly counted" though nothing was lost, if rotation took every file that a stopped shipper knew, or an empty log was touched. So they may under `shred`, on a file system with no times of birth. Ask for hit ratios with a later window.
- **486.** So they may if logrotate abandons a rotation of numbered files, as when `prerotate` fails, while the shipper is down, and the server was quiet at the rotation before, or the newer file is a copy or is compressed. So they may if the shipper starts during a `prerotate` script that runs for over a minute, and an empty log has gained lines. Ask with a later window.
- **520.** `treetop lab check` can report a breach of `three-rounds` that is none, when its timed questions queue behind each other. Such answers have `explain.seconds` within their rounds.

**Links**

- **124.** When a branch starts, its test overflows the link for half a second, and the site's other traffic may lose packets then.
- **508.** A branch on 128 Kb/s that several coordinators refuse can go beyond the share, since the handshakes that show its stamp are outside it: up to 58% of its link with four, across a rotation or on a long link, and about 72% with six. Two or three on a long link can take 53%, or 61% if they run an earlier build. Put it on their roster, or stop it.
- **221.** A healthy branch whose way up has 32 Kb/s or less can fill it, above all just after it connects, and be listed as `unreachable` for a moment. The bounds hold. Ask again.
