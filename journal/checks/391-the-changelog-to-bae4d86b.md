# 391. The changelog up to `bae4d86b`

This was `CHANGELOG.md` at `bae4d86b`, and is kept whole.

What users and operators will notice. [The journal](..) has the reasons.

## 0.1.0 (not yet released)

The first version with a number. **From this release on, a coordinator serves the branches of the release before it**, so a fleet can be [upgraded](../../docs/guide/operating.md#upgrading) a few shops at a time.
A build that is not of the tag `v0.1.0` calls itself `0.1.0-dev.TIME+COMMIT`.

The changes are those since commit `dc36fe0`, the first design that ran a whole fleet.

### Before you upgrade

- **Nodes of `368bc46` and earlier builds cannot talk to this release.** Those with protocol 4, such as `789d2df`, can. Nothing is lost, but each older branch is missing from a new coordinator's answers
  until it is upgraded too. [The guide](../../docs/guide/operating.md#upgrading) has the details.
  Upgrade the coordinators first: an old one shows a new branch only as down, and may log `too many processes`. The branch's log has the reason.
- **The shipper's keys change form**, from the URL as it was logged to `host/path?query`. Earlier counts keep their keys.
  Errors and tunnels are no longer counted.
- **A restored branch is behind until `treetop accept-loss`**, unless it was restored with `--no-new-producers`.
- Data folders and backups become format 5, which has a digest of each batch. Marks and protocol 4 carry those digests, so new batches under lost numbers no longer hide a loss. A replay must have the keys of the lost batches, and their values of the first two counters.
- A branch whose disk turns out to be old waits for all of its producers to call. If one is gone for good, accept the loss.
- It also waits for the batch with which a producer showed a gap, if that has `Treetop-Numbering: remembered` and is not new. A 409 names the epoch. The Go client begins a replay anew after a failure, and repeats one batch after a restart of the branch.
- After an accepted loss, a producer that uses the lost numbers for new batches should send `Treetop-New-Batch`. Otherwise they pass for a replay, and their windows list the branch as missing.
- **Varnish needs new settings**: install `varnish.conf` and the new `varnishncsa.conf`, and restart both. Until then its lines with a URL of 254 bytes, which may have been cut, are left out
  and make the counters partly counted. Label the status in nginx's format too: `cache=$upstream_cache_status`.
- A shipper's `--pattern` must match every line: any that it misses can make the counters partly counted. To pass over lines on purpose, match them outside the group `url` or `key`.
- A node with no `--counters` gains `misses` and `bytes_missed`. A counter cannot be taken away again.
- Data folders and shippers' outboxes are converted when they are first opened. Older builds then refuse them.
- A coordinator drops the views that `368bc46` saved, so a branch has no bounds until it has been upgraded and has answered.
- A coordinator converts `fleet.db` to a format with a checksum, which older builds refuse. Start a coordinator that uses etcd with it once, so that it gains its own copy.
- **An edit of the `--roster` file that is made together with the upgrade may need SIGHUP.** A start that has no history to prove the edit new only warns. So does the first start on a backup or a copy of `fleet.db`.
- A roster that is left in `fleet.db` from a coordinator's days without etcd gives way to etcd's, if the marks show that it is left over. It replaces only a version 1 that a new coordinator has stored, and whose branches it knows. A version 1 that the branches' stamps have refuted replaces none. Otherwise the start fails and says how to choose. If it reaches an etcd that has lost the fleet's roster, questions get 503 until that is stored again.
- **Mount a coordinator's data folder, not `fleet.db` alone.** Each write now replaces that file, so a coordinator does not start if it is a mount point.
- Run `treetop pki renew --dir pki coordinator` once, and give the coordinators the new file. Until then branches can neither join nor renew.
- The units now find `treetop` on the path. If you install the package, delete `/usr/local/bin/treetop` and `/etc/systemd/system/treetop-*`, which would hide it.
- The branch's unit now reads `/var/lib/treetop/identity/branch.pem`, where it can save a renewal. The package copies `/etc/treetop/branch.pem` there.
- **Beside Squid, copy `/usr/share/treetop/caches/squid.conf` to `/etc/squid/conf.d/treetop.conf` again, and reload Squid.** Until now its visitors could fetch the branch's backup and send it counts.
  To see whether any did, search Squid's logs for `:7071/`.
- A node without `--tokens` now [refuses requests that come through a proxy](../../docs/reference/security.md#proxies-and-loopback), or from a cache's user such as `www-data`.
  If you reach a node that way on purpose, give it `--tokens` and the caller a token. Do the same for a branch in a container beside Squid.
  A producer without a token must wait for the reply: the batch of one that has hung up is dropped, with a warning. Under the units, the user `nobody` needs a token too.
  In units of your own, add `AF_NETLINK` to `RestrictAddressFamilies`, or each new connection costs a search of all the machine's sockets.
- A node without `--tokens` also refuses `ssh -L`, `socat` and other known tunnels where it can see them, and gives `admin` only to root and its own user. **If another user runs `treetop backup`, run it as root**, or use tokens.
- `treetop join` gives a new packaged branch tokens, so a producer of your own needs one there. [Give tokens to the branches that are already installed](../../docs/reference/security.md#proxies-and-loopback); `treetop doctor` warns of a node that has none.
- `treetop backup` follows another user's link, to the file or to a folder, only into a folder of that user. A sign-in provider must use HTTPS at each address off loopback that the coordinator calls.
- While a tokens file is gone or unreadable, no token works, and a line that does not parse gives no right. If a node has ever logged `cannot use a changed file` of its tokens, a deleted token may have gone on working: read its audit log.

### Added

- Debian packages for amd64 and arm64, and a container recipe.
- `treetop invite` and `treetop join`: a branch joins with one command, and its certificate renews itself.
- `treetop pki rotate`, which replaces the authority and revokes the coordinators' certificate, and loses no counts.
- Signing in to the console through OpenID Connect, tokens that expire, and an audit log.
- Branches keep a signed stamp of the roster and revocations. A coordinator that lacks them gives 503 until it has caught up, or until `treetop accept-roster` (`POST /v1/roster/accept`).
- `treetop doctor`, which checks a branch, a coordinator or a shipper and says what to do.
- The warning `not_fed`, for a branch whose shipper has stopped or is far behind, and `treetop retire-feed` for one that is gone for good.
- Other counters and hit ratios beside each row (`also`), and windows over the last minutes (`last`, `widen`).
- Counters can be added to a running fleet.
- Filters (`contains`, `exclude`, `suffix`), top hosts and directories (`depth`), and which regions and branches carry a selection (`sources`).
- `treetop history`: one key by hour or by day.
- [Standing questions](../../docs/guide/dashboards.md), which a coordinator keeps asking and serves to Prometheus.
- The console opens on an overview.
- Answers say which counters some branch has not counted (`partly_counted`), and tables show those as unknown instead of 0.
  They also say which branches were not counting yet when the window began (`late_start`).
- A shipper stops rather than replay over a backup that holds another outbox's lines, or share its name with a running shipper of another log. It asks `GET /v1/shippers/NAME`. Its outbox has version 4.
- A shipper that may have missed lines, through rotation, a spell in another format or a left-over `--from-end`, makes answers say that the counters are partly counted. It doubts logs that were masked, trimmed beside a copy, or cut and compressed.
- A shipper also admits a file that came and went between two looks (it watches the log's folder with inotify), a backlog that rotation overtook, and more cases in which rotation outran it. It doubts a log whose times were rewritten, and a short copy that ends with other lines. Any doubted file that goes unsettled makes the counters partly counted, so give `--skip-file` before you move a spare copy away.
- A shipper no longer repeats its alarm after `copytruncate` has made an empty copy and dropped lines, nor doubts a file that rotation shreds just as it is opened.
- The shipper and the Go client replay with the header `Treetop-Replay-Epoch`. A branch that has restarted since the gap refuses that with 412, so a disk that comes in mid-replay sees the newest batch first.
- The empty batch that stands in for a lost one has the header `Treetop-Reported-Loss`, so a disk that goes back again cannot take it for the real one. The Go client also reports a replayed batch as lost if another has taken its number.
- A shipper counts a URL of over 2,048 bytes under its start, followed by `…` and a sum of the whole. It used to skip such lines.
- A shipper does not take up a log that another shipper of the same name is reading on that machine, nor come back beside one that has taken it up.
- A `Host` header with `?` or `@` is escaped in nginx's keys too. Varnish's format has the request's id.
- A bare dash at the end of a line is a miss only if the log has had a cache status in that place.
- `not_fed` outlasts a branch's restart or restore, stays in a kept answer, and covers a log that is gone. A feed may name its `sender`.
- A full branch counts a shipper's new URLs without their names, so a flood of them no longer holds up the log. `--key-limit` says when it is full.
- **An answer whose window holds such traffic is `incomplete`.** It lists the branch as `over_budget` with `"full": true`, adds that traffic to every upper bound, and has no row `(other)`.
  That goes for folders that have overflowed already. A branch of `789d2df` that may have overflowed gives no upper bounds until it is upgraded. [The guide](../../docs/reference/recovery.md#a-branch-is-full) has the ways back to exact answers.
  Replies carry the amount in `Tell.unnamed`, and `treetop_missing_branches_total` has the reason `full`.
- So is an answer that lacks lines because a key's counter has reached 2^50, and it has no upper bounds. The shipper marks such a batch with `Treetop-Lacks-Keys`, and the data folder records that.
- A branch starts on a full disk.
- While branches are missing, each row has its counters and hit ratios over the others (`answered`).
- `treetop lab check --sequences` also loses a disk or restarts a node just after a roster change or an answer, and judges with fewer allowances.

### Changed

- A replay is compared with the lost batches in every counter that both disks had. Format 5 and protocol 4 carry a digest for each.
- A [virtual machine](../../docs/reference/time.md#virtual-machines) that boots before a coordinator has confirmed the time of its last batches refuses the edges from those to the boot. When it is stopped it waits up to 4 s for that confirmation.
  A request confirms only the time before it was sent, and only the batches that its coordinator had seen.
- Once a backup has met a damaged file of keys, the next has every count, and says how many keys may lack their text. It replaces no backup that may have that text.
- A branch that restarts, and cannot make sure that its last batch is on the disk, is behind until a write succeeds or the machine boots.
- The old values that long questions need go to the disk once they are too many for memory. A snapshot is dropped only if there is no room.
- A question that has been asked before usually takes one round trip, and a new one takes one or two.
- Only its owner can read a new tokens file.
- A branch that has ever taken anonymous batches, and finds that its disk is old, is behind until `accept-loss`.
- A duplicate with other contents than the batch that has its number gets `"differs": true`, or 412 if it was sent as new. The Go `Producer` then sends it under another number. So it does if the receipt has `last_batch`, which says that the branch has later batches of the producer.
- The header `Treetop-Numbering` tells a branch whether a producer remembers its numbers. A gap after a duplicate is a loss.
- A branch logs when a producer last asked it for its number (`asked` and `last_asked` in format 5). A loss that may have begun before that needs `accept-loss`, even if it is found after a restart.
- A second process under a branch's name is not counted until the first is known to have ended, and what either acknowledges raises the mark.
- After a start, a branch holds questions back until its shippers have called, for 15 s at most.
- Every coordinator keeps the roster, revocations, invitations and marks in `fleet.db`, also with etcd. Either may be lost, and coordinators may move to etcd in any order.
- An answer waits until its marks are synced. A coordinator that can write neither to its disk nor to etcd gives 503, and one with a damaged `fleet.db` does not start.
- A change of the roster, a revocation or a join waits up to 3 s for the branches to hear of it. If the fleet's state goes back to before a join, the invitations that were open then expire.
- With etcd, each question first reads the roster and revocations from it. When etcd goes down, questions wait for that for 2 s, once, or for 0.4 s at most in a crowd, so a 429 is not late.
- A coordinator that cannot read etcd gives 503 unless it hears from most branches, and has been without etcd for under 7 days. That holds for the only coordinator too, and for reads of the roster, the revocations and standing answers. etcd has a new key, `seats`.
- An edit of the roster or a revocation gets 503, "not confirmed", if another coordinator is dead or cut off from etcd and too few branches have heard of it: it takes half of them and, from four on, one more. It is in force all the same, and `treetop revoke` goes on to the next. `treetop accept-roster --dead-coordinators` writes off a coordinator that is gone for good. A coordinator whose disk is full or slow holds up changes too. If it is full, that one sets `alive` in its seat in etcd, and is not written off while it runs.
- `treetop accept-roster --dead-coordinators` spares a running coordinator whose disk hangs. That one reads etcd each second while it waits for its disk, also after SIGTERM. One that was written off takes its seat back when it reaches etcd, even if it cannot save. Both hold after a restart on a full disk too.
- The only coordinator ends its seat in etcd when it is stopped, even on a full disk, so its folder can be moved to a larger one.
- A coordinator that is started without `--etcd` while its folder knows of other coordinators needs most branches to answer, and stores no edit, roster file, revocation, invitation or join, until `treetop accept-roster --dead-coordinators` is run at it. `fleet.db` has a new key, `apart`.
- While a coordinator cannot write to its disk, it neither renews nor ends its seat, so an edit or a revocation is confirmed only once enough branches have heard of it.
- A branch whose counters, hour or retention differ from the coordinator's now raises its mark and is told its debts. If its folder is then emptied, it is behind. If its counters were in another order, it needs `treetop accept-loss` even after a replay.
- A branch that goes back to a backup from `368bc46`, gets a replay there of batches that it had taken under this build, and is upgraded again, needs `treetop accept-loss`.
- A hello or a debt may take up to 20 minutes while it moves, not 30 s, so a branch with many producers can connect on a slow link. `treetop accept-loss` waits up to 10 minutes for each coordinator.
- An accepted loss no longer comes back from an old copy of a mark that has passed 2 KiB. A copy that an earlier build left may call for one more `treetop accept-loss`.
- Without etcd, the reply to an edit or a revocation says `unwitnessed` if no branch has heard of it. Back up `fleet.db` then.
- `fleet.db` has a new key, `own-file`, by which a copy, or a hard link in another folder, is known. On a copy a coordinator ends no seat. Without etcd it also takes 25 s to be ready, as it does after a lost disk and at this upgrade, so that any witness of a lost change can dial.
- With etcd, a coordinator whose `fleet.db` is new, a copy or over 3 minutes old takes 25 s to be ready too. So does any that starts on an etcd that has just lost its data. A new fleet does not wait, if its certificate is under an hour old. etcd has the new key `begun`.
- Without etcd, a coordinator also takes 25 s to be ready after it was down for over 3 minutes, after a restart within that wait, and on an empty disk if its certificate is over an hour old. A question waits up to 31 s for that, not 15 s, and still ends within 70 s.
- An outdated coordinator stays so over a restart. `fleet.db` has a new key, `doubts`. A seat has a new field, `saved`, by which an earlier clone of a coordinator's disk ends no seat.
- A branch's hello has `running_millis`. While etcd is down, a fleet of four branches or more gets 503 once most of them have restarted. A branch takes no stamp that it cannot save.
- A branch that is refused shows the coordinator its stamp, once a minute. A certificate whose join the coordinator has lost ends that invitation, and revokes the identity that it replaced.
- Reads and edits of the roster, and reads of the revocations, wait until a coordinator that has just started is ready: 4 s if it has no branches yet. If a folder from before its move to etcd has a roster that would replace etcd's, the first start fails and says how to choose.
- A standing question serves no answer from before a revocation or a rotation, so its `up` is 0 for a moment. After those, or a change of the roster, it is asked out of turn, and again after 2, 4, 8 s and so on while more branches are missing than before.
- `max_age` serves no answer from before a revocation or a rotation, and a coordinator that is out of date exports no standing answers.
- A start does not apply a roster file that the fleet has already had. Neither a start nor SIGHUP applies one whose version line is out of date.
- Beyond some thousands, revocations are spread over 64 records in etcd, which coordinators of earlier builds do not read.
- A counter that only some updates of a JSON batch name is partly counted, so name it with 0. `Treetop-Partial-Counters` may come in several lines, and an unknown name in it is refused with 400.
- An incomplete list has no SHARE column. Other shares of traffic that is not all known have ≈, and an item's regions have ≥ while a branch is missing.
- The CSV of `top`, `item`, `history` and the console has a column `not_fed` after `partly_counted`. The columns of `also` move one to the right.
- Saved views keep what each report's snapshot had counted.
- A question waits its turn. A coordinator that could not answer it within 20 s says so at once, with 429 and `Retry-After`.
- A branch is listed as `late` only on evidence: silence, or a link that has slowed. Links with token buckets and rushes of questions cost healthy branches less often, but [still can](../../docs/reference/known-issues.md).
- A link's rate is the roster's, or less if a test at the branch's start shows less. It is no longer raised by measurement, so keep the roster true. A changed rate applies within seconds.
- A coordinator no longer measures its own line. If that is thinner than 1 Gb/s, give `--port-kbps` or `--port-pps`.
- A link that tests below the roster's rate is tested again after a minute. Small questions no longer starve polls or longer replies, and a large TPUT question no longer holds up a small one.
- The share of a link holds while a coordinator comes and goes, and when a branch restarts every 5 s. Questions get 4 KB less of each 20 s, and a burst of familiar ones up to 20 KB less.
- A branch dials again within 8 s, and tries an address that it keeps in reserve every one to two minutes. It ends a connection that has brought no beat in 20 s, and drops one at a rotation in any case.
- A branch plans parity by the losses of all its connections. A coordinator counts each name once among the links in trouble, also in `treetop_link_troubled`.
- A coordinator ends a handshake that sends far more than it needs to. A branch ignores packets from other addresses while it hears its coordinator at the one that it dialled.
- In protocol 4, a beat gives a link's recent traffic by the second, and a report says whether the branch has been reached by a detour.
- A window that slides, such as `last=15m`, stays familiar, and its next place is read before each step.
- A coordinator admits fewer first-time questions at once, and none that has no pin. A question that is asked again earns a place, and others are refused to make room for it.
- A round goes on past its deadline while the delay is no fault of its branches, so a question with a `wait` of 20 s or more may more often take up to 40 s longer. The bound of 70 s stands.
- A question that waited for a coordinator to start may get 503 if too many did. So may a large answer, while unread ones fill the memory. A reader that is too slow may then be hung up on.
- A question with a short `wait` goes before its asker's other questions.
- First-time questions send fewer bytes, and a new filter or depth takes less of a branch's time.
- A missing branch counts at its newest report that covers the question, also if that is on more keys. Under a prefix, fewer rows are `certain` than an older report would make so.
- A coordinator saves its newest reports when it is stopped, so a stop takes longer.
- Every counter is surveyed, so a missing branch has upper bounds by `misses`, `bytes_missed` and added counters too. That takes more of the coordinator's memory, and of the links after a start.
- A coordinator that is short of memory, has lost power or has had a full disk no longer counts a missing branch at an older snapshot than it has used. At worst that branch is unbounded.
  Each ranking now waits for a synced file, and gets 503 if the disk hangs for 20 s or takes no change at all, unless etcd can be told so (`void-views/`, and the file `views-deed`). The folder `views` has new kinds of file, which older builds drop.
- A coordinator's restart no longer leaves a branch unbounded that has gone back to a disk with an acceptance of loss that the coordinator had forgotten.
- A coordinator spaces its calls so that their replies fit its port, and does not take its own backlog for a branch's silence. One slow branch no longer gets questions on other branches refused.
- A branch is bounded by every counter from the first question that counts it (`roofs` on the wire). That question has it scan its keys by each counter.
- A winner that stands out of a crowd which the catalogue has not seen no longer has every key listed.
- A coordinator that is killed no longer counts a missing branch at an older snapshot than the same question has used. Such a branch has only loose bounds until it is back.
  Each answer first writes a file in the coordinator's `views` folder.
- TPUT asks for the value of a key of over 256 bytes by its id (`values_of_ids`), and above k = 7,620 it fetches its leaders' keys in the second round.
- A coordinator that is short of memory keeps part of each view instead of dropping whole ones, and reads its saved views while the branches connect.
- An accepted loss forgives only the batches that came before it. If a coordinator or etcd comes back with a much older disk, [the loss may need accepting again](../../docs/internals/disks.md#accepted-losses).
- The shipper follows logs through every mode of logrotate, cronolog and rotatelogs, and stops at a file that seems to have been edited.

### Fixed

- A restored or copied folder forgets nothing by a shorter retention or another hour than it had until 7 days after it has caught up. `state` gains `policy_restored`.
- A coordinator that had missed two changes could name an old `roster_version`, if the second change undid the first.
- `treetop lab check` could report a breach of `three-rounds` when its emulated links ran late.
- `treetop backup` keeps an existing file while the branch has other batches in place of lost ones, until the loss is accepted.
- A start can give another name to an added counter that no batch has used, so a mistyped one can be mended.
- `treetop restore` and `treetop verify` say up to which batch the folder has each producer, and that a replay must open with the newest batch. Their JSON is unchanged.
- A batch that came with `Treetop-New-Batch` since the branch started no longer passes for the replay of a lost one with the same contents. The loss must then be accepted.
- A virtual machine's branch logs a gap that it has excused, so a restart does not hide a revert. The log gains the events `excused` and `judged`, and `state` gains `excused`.
- A disk with batches from before format 5 no longer passes for a successor that took the same numbers. If it is put back after they were replayed to that one, it needs `accept-loss`.
- After a restore, a gap that ends where an accepted loss ended is a new loss, also if the branch has restarted since. On any disk it is one if another batch shows it than before. The log and `state` gain `refused` and `only_repeated`.
- A rotated log that a wrong clock dated ahead no longer counts again after a restore. The shipper's bookmark names such files, and its outbox gains `OthersStrayed`.
- A mark that has no room for the digests of the counters after the second says so. A branch with that many producers, over a thousand, needs `accept-loss` after any loss.
- A shipper's outbox notes what it had allowed for before a backup that was too old (`OthersOnce`).
- SIGHUP undoes no change of the roster that is made while the reload waits. It also gives way to an unchanged roster that is sent to any coordinator after the signal. The record `roster` gains `resent`.
- With etcd, a question that a change of the roster overtakes is told to ask again, and not to run `treetop accept-roster`.
- A closing terminal no longer puts an old roster file back. In a coordinator that was started in one, SIGHUP applies the file only if a start would.
- `treetop join` keeps the counters, hour and retention of a machine that has been set up. With `--identity FILE` it also writes `FILE.joined`.
- A restored or copied branch needs `accept-loss` if a producer that it waits for sends, without `Treetop-Numbering`, another batch under a number that the disk has.
- `treetop join` notes the retention that it copied in `FILE.copied`, beside the identity. A folder that kept more forgets nothing by it until you delete that file and restart the branch.
- New batches with the contents of lost ones no longer pass for their replay after a restart of the branch. Claims, marks and the log gain an optional `origin`, which earlier builds ignore. That holds after any number of restarts, and if the last of them came in a retry within a run.
- A flood of new questions no longer leaves a missing branch unbounded. A coordinator with many views asks the branches for their roofs with each question, and uses those only when no report bounds a branch.
- HTTP connections keep to `--memory`. Under 2 GiB a coordinator therefore keeps fewer: with 256 MiB, 512 for one caller. It takes two large rosters at a time.
- A large answer waits up to a minute for room, instead of 5 s, unless its asker has been slow to read.
- With the `tput` plan, a few branches whose keys crowd the last round are listed as `over_budget` alone.
- A start applies an edited `--roster` file only if it is an edit of the version in force. After any other change of the roster it warns, and SIGHUP applies the file. The record `roster-file` gains that version.
- A running coordinator no longer overwrites a file that is put in place of its `fleet.db`. It renames it to `fleet.db.found-TIME`, and logs an error.
- A branch shows its stamp also if its certificate has expired or is from before a rotation. At a rotation it does so only if its renewal is turned down or takes over 10 s, and it keeps the stamp that it has. `accept-roster` voids a stolen authority's stamps only if it writes one of them off.
- While etcd is down, a branch of an earlier build counts as restarted when it connects again, and the time for which a coordinator was suspended counts as time without etcd.
- A coordinator with etcd starts and answers on a full disk. An outdated one does not apply an edit of its roster file at a start, and no kill during a start ends the wait for witnesses.
- A coordinator that learned of a revocation late could count the missing branch at a snapshot from after it. Those reports are now dropped, and an outdated coordinator neither reads nor renews a machine that a stamp shows to be revoked.
- An old disk drops what it read from a revoked machine also after a restart, and the folder gains `heard.json`. If it has lost eight or more revocations, it may drop the reports of all branches. That no longer undoes an accepted loss, and marks gain `unused`.
  A start on a `fleet.db` that was put in, and has revoked a machine that was heard, drops all saved views.
- An outdated coordinator without etcd refuses questions at once, so none gets a late 429 after `accept-roster`.
- The wait for witnesses outlasts a pause of the coordinator, and the cure of an outdated one, even by `accept-roster`. Invitations and joins wait on an empty disk too, so the first of a new fleet waits until the coordinator is ready.
- The list of invitations waits after a start, and an outdated coordinator refuses it, since its serial numbers may be old.
- An outdated coordinator no longer confirms what a newer `fleet.db` would undo. It refuses invitations, joins, and every roster but the one that it lacks. Without etcd, a new revocation is in force at once but gets 503.
- An old or empty coordinator disk is noticed after `pki rotate --stolen` too. A thief's stamp now needs one `accept-roster`, not a restart, and the record `roster` gains `void`.
- One member of etcd that is cut off from its peers no longer stops changes and starts.
- The shipper counts the request after a record that Squid has cut, also if that has spaces or headers. A torn record makes the counters partly counted, and a line without the field of a custom counter makes that counter so. The outbox's rules gain `Wary`.
- The shipper admits a log that was rotated away while it was unreadable, a numbered file that was deleted out of turn (the outbox gains `Numbering`), and lines that do not fit where there is no live file. It doubts a live log that was edited beside a dated copy, and a part of it under a rotated name.
- It also admits such a numbered file under `copytruncate`, after a `chmod`, without times of birth, and beside an older gap. The gap of an abandoned rotation raises no alarm if the files show that none is missing.
- The shipper doubts even one line of the live log that appears under a rotated name while there is no rotation, and the next rotation no longer ends that doubt.
- The shipper follows a deleted log for as long as the server keeps to it, and admits writes to one that it cannot read. It uses a second inotify instance for that.
- It admits a file that is deleted while it waits for its branch (with `shred`, one case needs a file system with times of birth), a truncation long after a copy that it has seen, and a torn record of nginx or Varnish that hides the next.
- It admits lines that are written to a log that was moved to an unknown name or another folder, also if that was empty or the shipper was down for those lines. The outbox gains `Moved`. If it may not read that log, it goes by the size.
- It doubts a part of the log that begins in the middle of a line, or a larger one that comes together with a rotation. A larger part's doubt no longer ends at the next rotation.
- It admits a deleted file beside late lines in an older one, beside a leftover with its number, and if it returns within a minute of the rotation (the outbox gains `Gap`). `touch` of a moved log, and an empty log under `shred`, raise no alarm.
- The shipper counts equal requests on both sides of a rotation that renames, and doubts a rotated log that is copied back to the live name.
  A running shipper needs no times of birth for the first. One that is away until the next rotation often counts them too. The outbox's cursors gain `Twin`.
- The shipper no longer counts equal requests around a rotation twice after their folder is copied, or a backup is restored under a new outbox. It asks a person instead.
- The shipper keeps only 16 empty rotated files open, and admits a missing number that a rotation moves up within its first minute.
- The shipper no longer doubts a rotated log because the server's old workers logged equal requests after a reload.
- With `shred` and no times of birth, the shipper misses fewer files that are deleted while it waits for its branch.
- **Install `nginx.conf` again**, so that `http://shop.example?next=/cart` gets the key that it has at other caches. It now has a `map`, so any `map_hash_bucket_size` or `map_hash_max_size` must come before it. Run `nginx -t`.
- It admits a log that is emptied while it waits for its branch, one that is deleted if it started during that wait or the files are dated copies, and a missing number between two others whatever the first one is. Files that have days for names can raise that alarm at the end of a month.
- A new outbox stops at a backup that was taken during a backlog, where it used to skip the unread files.
- The shipper does not count a line of JSON or of a pattern whose status is `-`. A protocol in lower case, or with a space after it, is no longer part of the key.
  The outbox's rules gain `Careful`, which earlier builds ignore. **If an earlier build's shipper replays a newer outbox's batch with such a line, the branch stays behind** (`~reused`) until `treetop accept-loss`.
- A shipper that owns the log, or is root, knows that the server still has a rotated file open even if it started after the rotation.
- The shipper admits dated files that outran it, also if those that it knew or finds are all empty. **A folder that a `--rotated` glob meets and the shipper cannot list now gives `not_fed`**, and holds up a replay. Narrow a glob that meets an unrelated one.
- The shipper checks that no other outbox has taken its place before it tries a batch again. The Go client's `Delivery` has `Before` for that.
- The shipper no longer doubts an hourly file that repeats the times of the one before in another zone, at the end of summer time.
- The shipper counts the request that Squid logs after a URL of over 8 KB. A served URL that Squid has cut makes the counters partly counted, as does any served record that is cut and ends a rotated file.
- The shipper counts requests whose `Host` VCL has changed. **Install `varnishncsa.conf` again**: it now logs the header as it came, and says so with `as_sent`.
- A backslash at Squid or in JSON, bytes in JSON that are not UTF-8, a host that starts with a dash, and HTTP/0.9 give the same keys as elsewhere. Replayed batches keep their earlier keys.
- A served line whose URL has no scheme and no first slash, or whose JSON has no URL, makes the counters partly counted. So do a copy that came and went between two looks, and a rotated file that goes while the shipper is down and the server had not closed it.
- A rotated file that is shredded while the shipper looks at it no longer passes for read.
- A file that is wiped just as the shipper reads it raises no false alarm. If it has no copy, the loss is admitted.
- The shipper of `access.log` no longer reads `access-8080.1.log`. A date before `.log` must start with a year or with six digits; give `--rotated` for any other.
- A local midnight of over 48 hours ago moves outwards to a midnight UTC, and no longer to the nearest. One such day thus takes two.
- `Producer.Flush` names each key that it left out. A batch with `Treetop-Reported-Loss` must be empty and not new, and one that gets 400 records nothing.
- An upgraded shipper reads its kept logs once more, to find lines that an earlier build left out for a full counter. It reports them with `Treetop-Lacked-Keys`, and answers about the time before are then incomplete. So they are if any counter has reached 2^49.
- One log line that cannot be understood, and may have been a request, makes the counters partly counted. So does a stop of the shipper, if its log is emptied with no copy and was written meanwhile.
- The shipper doubts a log whose zone and addresses were both rewritten, a retimed copy beside its original, and a rotated file that was cut and added to. It no longer doubts a file that rotation can have made while it was stopped, however like an old one a monitor has made it.
- An upgraded branch is told of the keys that its shipper left out while the branch ignored `Treetop-Lacks-Keys`. So is any whose shipper had left some out before this upgrade, and answers about the time before are then incomplete.
- Backups go on if a file of keys is deleted under the running branch.
- A shipper's batches carry `Treetop-Bookmark`, which data folders and backups keep. If such a backup is restored under a new outbox, the shipper goes on from there instead of stopping, and does so again at an older or a newer backup. It doubts a file from before the bookmark that comes into sight later. `GET /v1/shippers/{name}` gains `batches`, `bookmark` and `room`.
- A shipper's batches carry `Treetop-Seen-Namesakes`. The branch refuses one with 412 and `overtaken` if another outbox of that name has sent batches since the shipper looked, so a replaced shipper cannot add a last batch. Both must be of this release for that.
- A shipper that began with `--from-end` no longer goes on beside later batches of the outbox that it replaced, also if they come from a newer backup. It stops, or without that flag goes on from their bookmark.
- A claim in a reply or a mark also names the first of the batches that its run took as new, so a retry after a restart lets fewer new batches pass for a replay.
- A claim also has a few earlier such runs, and a random tag of its last new batch. Fewer new batches pass for a replay after restarts, or after a revert with memory.
- A branch that has missed many rotations shows its stamp without fetching their chain, so a coordinator on an old disk hears it in time over a slow link.
- A branch notes each producer's last batch beside its identity, in `FILE.progress`. If its folder alone goes back or is emptied, it is behind until they have replayed, though no coordinator saw the batches. To start afresh with the same identity and path, delete that file too.
- A branch whose data folder has been replaced by a copy is behind until its producers have called. It tells by the new file `birthmark`. That is made anew before each batch is acknowledged, which takes two more syncs. Delete it from a copy that you know to be whole. A copy from before this release does not show, nor does a folder that was moved aside and back, or a copy from the last 5 s before a kill that is written over the folder's files.
- After a virtual machine has stood still, a gap in a producer's first request counts as a loss, as it does after a restart, even without `Treetop-Numbering`.
- A replay is compared in each later counter wherever the two disks began it. One in the middle of which the new disk gains a counter that the lost batches had needs `accept-loss`.
- Backups go on whichever blocks of a file of keys are damaged, and if the baseline at which the retention starts is. `backup`, `verify` and `restore` say if part of a baseline is lost. An earlier build may refuse to restore such a backup.
- Every coordinator notes an accepted loss in `accepted.json`, and not only the one that was asked, so none counts the lost disk again after its stores are put back.
- The connections of callers with a token take bounded memory. One that has over 4,096, or very large headers, may have further ones closed.
- Someone who sees a branch's packets, but forges no address, can no longer keep it from a coordinator or from renewing by racing its hello, or slow its link with copies. While dials or renewals fail, every third is sealed under the fleet's hash secret (packet type 8). Earlier builds ignore those.
- A branch's dials wait for room in the link's share, and a hello is first repeated after 1.4 s instead of 0.2 s. A branch that connects twice within 20 s starts more slowly. Small calls no longer make a link's test show too high a rate.
- A branch keeps its link's latest traffic in the file `traffic`. After a restart on a full link, or after many in a row, it waits up to 20 s before it dials. Its log says so.
- Crashes while requests fill the way down keep to the link's share, and so does a start with five coordinators. A branch that restarts on a busy, slow link waits more often before it dials, still for at most 20 s. The file `traffic` is longer, and an old one is still read. A new connection sends about 5 KB at full speed until it knows its part of the share.
- A branch that restarts together with its coordinator keeps to the link's share, and so does a crash loop on a link that the roster overrates. The file `traffic` now has the link's tested rate. If a recent one has none, the link counts as 128 Kb/s for 20 s.
- A host that stalls during a link's test no longer has the link rated too high.
- Someone who sees a branch's packets can no longer stop it from joining, or from showing its stamp. Every second round of a join is sealed under its invitation, which earlier coordinators ignore. An invitation of another fleet is reported about 5 s later for each coordinator.
- Handshakes, and replies that overflow a way up of more than 32 Kb/s, no longer make a branch seem silent.
- A branch whose test or reply fills a slow way up no longer seems silent to its other coordinators. Knocks keep to the link's share.
- A link whose first test shows much less than the roster is tested again a minute later, even if it is busy. Its calls have less room for 20 s before that.
- A thief of `authority.key` who connected while the coordinators were being given their new file stayed connected after the rotation.
- Many askers that never read no longer get a quick reader's large answers dropped. Unread replies of `/v1/branches`, `/v1/fleet`, `/v1/roster` and `/metrics/standing` count against `--memory`, so these can get 429 or 503 like a question.
- A node without tokens answers 503, and not 403, while it cannot find out who is calling.
- A loss that only a gap has shown goes into the branch's mark, and so outlives its disk. A mistaken gap is then ended only by those batches or `accept-loss`, and not by another disk. Standings gain `owed`, and the link a `knock`.
- Marks keep the evidence of a machine that was reverted with its memory until the branch has been asked about it. Tips gain `stretch` and `follows`.
- A branch that is told to stop first shows its last batch and its debts to a connected coordinator, for up to 2 s. It shows a new producer at once.
- While a branch is not fed, each reply to a question says so, and no kept answer can lose its `not_fed`.
- A repaired branch checks each older mark that a coordinator comes back with, and is behind there for one more poll. Data folders gain `first_behind`, and more fields in `adopted`.
- A branch that restarts while it is behind, and then learns of more, needs `accept-loss` if it took anonymous batches or gave a producer its number meanwhile. So does one whose mark has no room for its producers.
- A branch that restarts while it is behind, and then learns that it lacks more, waits for all its producers to call again.
- A busy branch keeps a long question's snapshot until about two million different keys have changed, which may take over 100 MB more memory meanwhile.
- A damaged key no longer stops updates, nor a damaged old baseline the start. After such a baseline has failed one backup, the next succeeds.
- A branch that gains counters starts on a full disk, and takes batches once there is room.
- A branch locks its folder itself, and no file in it. It refuses batches while the folder is moved or deleted. `treetop verify` and `restore` follow no link named `lock`.
- `treetop verify` works on a read-only disk, and checks the file `generation`.
- A branch whose newest log file is gone says so, and does not start.
- Damage to the last acknowledged batch no longer passes for a torn write. Each group of batches now takes two syncs, not one.
- A power cut that tears a write at the end of a block of the log no longer stops the start, or gives false coverage.
- A branch leaves alone a file such as `keys-2027` in its folder.
- A thief of `coordinator.pem` can no longer make a branch forget its counts, or shut it out for good.
- A machine that is paused and then rebooted refuses the windows in doubt, instead of counting batches in an earlier hour. Its `kept_since` allows for the pause.
- A wrong time makes a branch forget no keys. They [age by uptime](../../docs/reference/time.md#when-keys-are-forgotten), so a machine that is off at night keeps them a few days longer.
- A branch forgets only by a `--retention` that a coordinator has matched, and it starts again if the retention is taken away.
- `treetop backup` reads back what it wrote, and follows links. It fails rather than replace a backup that has batches which the branch lacks, or a file that is no backup: move such a file aside.
- A cache's visitors had every right at a node on the same machine, and another site's page could ask one at `[::ffff:127.0.0.1]`.
- A producer that closed its half of the connection was told that its batch had been cancelled, though it applied.
- A deleted token went on working if another line of the file did not parse. `treetop token` on a full disk no longer leaves half a line.
- A claim spelt `Email` or `Groups` no longer stands in for `email` or `groups` at sign-in.
- An old `coordinator.pem` no longer revives a stolen authority. A coordinator keeps those in the new file `stolen-authorities` in its data folder, and does not start with such an identity.
- Two `pki rotate` at once could lose the authority's key. The `pki` commands now lock the folder, and sync what they write.
- A damaged hash secret is no longer handed on to new identities, which now carry a checksum of it. Earlier files still load.
- `treetop join` no longer replaces the identity of another fleet, and keeps a file that it cannot read.
- A branch that renewed while the fleet's clocks were fast renews again once they are right, instead of being locked out for weeks.
- systemd starts a node again after a panic.
- A coordinator keeps to `--memory` as it loads its saved views, and counts long `where`s and unread answers against it.
- Later polls no longer put off a question's deadline, and a question no longer waits for a pin or loses its snapshot to others.
- A branch drops the reads of a question whose asker has gone.
- In a fleet of under 50 branches, one that claimed a very slow link could have questions refused.
- A branch that ignored a question's prefix or filter could get another listed as `over_budget`. It is now listed itself.
- A large question on young, even counts could gather so many names that every branch was `unreachable` for it.
- A branch that had answered in full, or that had thousands of leading items of its own, could be listed as `over_budget` on an estimate.
- TPUT with a large k and long keys called healthy branches `unreachable`.
- An answer could give a false hit ratio, by holding a snapshot against what another disk of that branch had counted.
- The overview could show a hit ratio that was never true, and took `not_fed` from one list only. It and the Fleet page now say when their coordinator hangs.
- A kept answer that no branch had answered had the age 0. Ages and `max_age` also left out the time that the coordinator's host was suspended.
- A benchmark on many hosts could start a phase before its faults, and end without waiting for a host that was starting again.
- A Go client whose `Patience` was shorter than a busy server's `Retry-After` gave up without trying the next server.
- A log without a cache status no longer counts every request as a miss.
- What a web client puts in its request can no longer stop the shipper from reading a log, given the settings in `deploy/caches`. A flood of URLs still [costs new ones their names](../../docs/reference/known-issues.md).
- Lines written after a log was cut short are no longer lost in silence when it is rotated.
- An old disk that remembered an accepted loss could be counted in exact answers although it lacked later batches, if the coordinators had lost their marks in between.
- A branch that had been taken over could make a later exact answer leave out a key, by claiming an id close to that key's.
- One branch that never finished testing its link could keep a small fleet from bounding its missing branches.
- A branch that a few long keys had filled stayed full after it had forgotten them.
- A link that had slowed might never be found to have recovered.
- A roster of just 4 MiB could be stored and then stop every coordinator. It now gets 413, and a store that has one opens.
- A coordinator whose date was over 14 days ahead ended the others' seats. A seat now also records how long the coordinators have run (`ran`).
- After an accepted loss, a repeated batch could make a branch overlook a new gap.
- A branch that had missed about 100 rotations could not renew.
- After about 100 rotations, no branch on a slow link connected reliably. A hello's server name now names the branch's authority, and the coordinator sends only the later ones. Earlier builds work as before.
- A coordinator that went back to a backup from before a rotation could answer on a roster that had lost a change. Branches now show it their stamps, across up to 16 rotations, and through a relay that answers from another address. For that a branch's bundle keeps up to 15 earlier authorities, in blocks that earlier builds pass over.
- A coordinator that was restored twice within a minute could answer without a change that a refused branch knew of. The reply to a stamp now has `outdated`, and while that is set a branch with one coordinator shows its stamp after nearly every dial. A refusal now ends with the time of the coordinator's start, and a new one has the stamp shown at once.
- A branch that joined by an invitation could show its stamp across only five earlier rotations. A grant now brings the rest of the 15 earlier authorities to a branch that asks. **A branch whose bundle lacks some renews once, within two minutes of its start.**
- A branch that dials several addresses shows its stamp after every second dial to a coordinator of an earlier build that refuses it, in place of once a minute.
- A stranger who raced a branch's packets could keep it from renewing if it had missed six rotations, or by copying only its hellos. A coordinator now keeps up to 64 KB of replies for a handshake in envelopes, and repeats them faster.
- Large filtered questions could take a coordinator to twice its `--memory`.
- `--memory` now covers the program itself and the handshakes of branches. Views and questions have 20 MiB less, and a small limit allows fewer handshakes and plans at once.
- A branch of `789d2df` that may have overflowed was advised to raise `--key-limit`. The advice is now to upgrade it.
- Such a branch was exact if all its batches until it overflowed were partly counted. Now any counter that it has left out in the window makes the answer incomplete, until it is upgraded.
  Views that an earlier coordinator saved give no upper bound for such a counter of any branch, until that has answered again.
- `accept-roster` also wrote off later revocations that no branch had shown yet. A stamp with one now stops the answers again. The stored roster gains `unforgiven`.
- After a start on an empty disk with a stale file, an early edit hid the fleet's unedited roster for good. Its stamps now stop the answers, as do those of any version 1 that the roster has not had.
- A coordinator whose date was over 14 days ahead could end the seat of one that had begun a wiped etcd, also once etcd was put back from a snapshot.
- A coordinator with a recent folder believed an etcd from an older snapshot. It now waits 25 s for witnesses.
- A lone coordinator could fail to start on a full disk.
- Large questions that waited for memory could wait for each other until their deadlines.
- `treetop accept-roster` gave up before a wait for witnesses had ended. It now waits for a minute.
- A branch whose disk had been replaced many times could need `accept-loss` though nothing was lost. It now can only if coordinators also restart many times in between.
- A branch that was taken off the roster while it was away lost its bounds in some counters, if it was put back. It now keeps them for 65 minutes.
- A standing question whose `last` was just over the retention stopped the coordinator's start at some hours. A `last` that is too long now fails only that question.
- The alert `TreetopLogLinesLost` missed a loss that a shipper found as it started. Install `deploy/alerts.yml` again.
- A branch whose certificate has expired or is from across a rotation now notices that the coordinator has restarted, and shows its stamp at once. A coordinator's handshake has the time of its start in the place of an OCSP response.
- A branch with several coordinators dials one that has refused it less often at first, which leaves room on a slow link for showing its stamp.
- A coordinator that was killed in the middle of a branch's dial, and put back from a backup at once, could answer for a few seconds without a change that only that branch knew of.
- A slow disk and a crowd of questions could make a coordinator give up its saved views, or answer 503. It now syncs their files together, and waits for a disk that is getting on for as long as the question allows.
- What a plan makes of its replies now counts towards `--memory` and `treetop_question_bytes`, and it keeps less of that.
- One question over millions of equal counts could take over 70 s. A long list now ends up to 4 s sooner.
