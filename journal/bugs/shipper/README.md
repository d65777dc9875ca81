# Access logs: bugs

| Bug | Subject |
| --- | --- |
| [16](016-lines-lost-unseen.md) | Lines that were lost, and nobody at headquarters knew |
| [31](031-new-outbox-then-restore.md) | A new outbox, and then a restore |
| [32](032-power-cut-undoes-truncation.md) | A power cut that undoes a truncation |
| [33](033-edited-logs.md) | Logs that were masked, trimmed or cut |
| [34](034-varnish-keys.md) | Varnish's long URLs, and its Host header |
| [35](035-trailing-dash.md) | A dash that was not a cache status |
| [44](044-visitor-through-a-cache.md) | A cache's visitors had every right at the branch |
| [63](063-half-made-outbox.md) | A half-made outbox |
| [81](081-tput-on-long-keys.md) | TPUT on long keys called a healthy branch unreachable |
| [86](086-unfed-unnoticed.md) | A branch that was not fed, and did not say so |
| [110](110-false-alarm-of-missed-lines.md) | A false alarm of missed lines |
| [111](111-restore-under-a-new-outbox.md) | A restore under a new outbox takes a person |
| [185](185-lines-of-a-full-counter.md) | Lines that a full counter kept out were missing from exact answers |
| [206](206-long-urls-uncounted.md) | Long URLs were missing from totals |
| [300](300-header-as-a-witness.md) | A copy of only a header stopped being a witness |
| [350](350-squid-joins-records.md) | A long URL at Squid hid the next request |
| [351](351-a-host-that-vcl-changed.md) | Varnish lost or misplaced requests whose Host had been changed |
| [352](352-served-lines-with-no-key.md) | Served lines that gave no key vanished unseen |
| [353](353-a-neighbours-rotated-files.md) | A neighbouring log's rotated files counted twice |
| [354](354-two-copies-within-a-minute.md) | Two copytruncates within a minute lost a file unseen |
| [355](355-json-merged-keys.md) | A JSON log gave different objects one key |
| [357](357-late-lines-in-a-deleted-file.md) | Late lines in a rotated file can be lost unseen |
| [360](360-noise-as-a-witness.md) | A shredded file's noise passed for the newest stretch |
| [380](380-a-monitor-looked-like-an-edit.md) | After an outage, a monitor's requests looked like an edited log |
| [381](381-after-a-bookmark.md) | After a bookmark, lines could count twice or be left out |
| [382](382-short-files-that-nobody-cut.md) | Two short files that nobody had cut were doubted |
| [400](400-an-empty-copy-was-no-copy.md) | An empty copy passed for no copy |
| [401](401-a-live-file-was-being-shredded.md) | A file that was being shredded passed for the live one |
| [410](410-one-odd-request.md) | One odd request made every counter partly counted |
| [411](411-a-clock-ahead-in-a-bookmark.md) | A clock that had been ahead put later files in doubt |
| [412](412-a-backup-without-an-outbox.md) | A backup that lacked a whole outbox was not seen to be older |
| [413](413-a-cut-record-ended-a-file.md) | A record that Squid had cut was lost unseen at the end of a rotated file |
| [414](414-a-file-back-on-its-wrong-date.md) | A file that was dated ahead counted again if it came back on those dates |
| [425](425-squid-ends-a-cut-record-with-a-zero.md) | Squid's `stdio` module still hid a request behind a long URL |
| [426](426-the-right-backup-after-the-wrong-one.md) | The right backup after the wrong one stopped the shipper |
| [470](470-spaces-in-a-cut-record.md) | A visitor of Squid could still hide other people's requests |
| [471](471-a-torn-squid-record.md) | A Squid record that a full disk had torn made up a key and hid the next |
| [472](472-an-unreadable-log-rotated-away.md) | A log that the shipper could not read was rotated away with no sign |
| [473](473-a-counter-without-its-field.md) | A line without a custom counter's field counted as 0 |
| [474](474-a-file-deleted-out-of-turn.md) | An unread rotated file that is deleted out of turn can leave no sign |
| [475](475-edits-through-a-rotated-name.md) | A part of the live log under a rotated name can count twice |
| [476](476-unfit-lines-with-no-live-file.md) | Lines that did not fit were never admitted where the log has no live file |
| [477](477-dated-files-outran-a-shipper.md) | Dated files with no live one could outrun a shipper with no sign |
| [478](478-a-folder-that-cannot-be-listed.md) | A folder that the shipper could not list passed for an empty one |
| [479](479-the-repeated-hour.md) | The hour that ends summer time looked like an edited log |
| [481](481-a-new-outbox-beside-a-live-one.md) | A new outbox went on beside an old one that was still alive |
| [482](482-a-replaced-shipper-tried-again.md) | A shipper that has been replaced can still add one batch |
| [484](484-a-ring-of-files.md) | A ring of reused files outran the shipper with no sign |
| [485](485-a-record-forged-in-cut-headers.md) | A visitor's long header made Squid's counters partly counted |
| [486](486-an-abandoned-rotation.md) | An abandoned rotation looks like a deleted file |
| [514](514-an-alert-missed-a-loss-at-a-start.md) | `TreetopLogLinesLost` missed a loss that was found at a start |
| [518](518-a-failed-check-made-a-batch-old.md) | A failed check took `Treetop-New-Batch` from a batch |
| [550](550-writes-to-a-deleted-log.md) | Lines that are written to a deleted log can be lost unseen |
| [551](551-a-file-deleted-while-the-shipper-waits.md) | A shipper that waited for its branch missed a deleted file |
| [552](552-a-torn-record-of-nginx-or-varnish.md) | A torn record of nginx or Varnish hid the next |
| [553](553-an-early-copy-hid-a-truncation.md) | An early copy of the log can hide a later truncation |
| [554](554-a-bookmark-ahead-of-the-backlog.md) | A bookmark was ahead of the files that waited to be read |
| [573](573-odd-protocols-and-dashes.md) | An odd protocol became part of a key, and a dash passed for a status |
| [580](580-equal-requests-around-a-rotation.md) | Equal requests on both sides of a rotation were lost |
| [581](581-a-rotated-log-put-back.md) | A rotated log that was put back under the live name counted twice |
| [582](582-a-log-emptied-while-the-shipper-waits.md) | A log that was emptied while the shipper waited was lost unseen |
| [583](583-a-gap-above-a-free-first-number.md) | A missing number was not admitted if the first one was free |
| [584](584-a-wait-with-no-count-of-files.md) | A waiting shipper missed a deleted file after a restart, or under `copytruncate` |
| [605](605-a-query-with-no-path-at-nginx.md) | A whole URL with no path and a slash in its query gets another key at nginx |
| [606](606-a-copied-folder-with-twins.md) | A log with a twin counted twice after its folder was copied |
| [607](607-every-empty-file-was-kept-open.md) | The shipper kept every empty rotated file open |
| [608](608-a-bookmark-that-fits-both-twins.md) | Twins counted twice after a restore under a new outbox |
| [609](609-a-gap-that-moved-up-was-forgotten.md) | A missing number was forgotten if a rotation came within a minute |
| [611](611-a-file-wiped-during-a-look.md) | A file that was wiped during a look passed for read |
| [890](890-a-hole-between-an-import-and-a-spool.md) | A hole between an import and a spool |
| [891](891-a-line-from-the-future-stopped-all-counting.md) | A line from the future stopped all counting |
| [892](892-keys-kept-their-tokens.md) | Keys kept their tokens |
| [893](893-damaged-lines-were-skipped-in-silence.md) | Damaged lines were skipped in silence |
| [894](894-the-newest-dated-file-passed-for-closed.md) | The newest dated file passed for closed |
| [895](895-a-slow-reading-overflowed-inotify.md) | A slow reading overflowed inotify |
| [896](896-a-spools-disk-changed-lines-unseen.md) | A spool's disk changed lines unseen |
| [897](897-lines-that-never-reached-a-spool-were-no-gap.md) | Lines that never reached a spool were no gap |
| [898](898-an-import-and-a-shipper-counted-the-same-lines.md) | An import and a shipper counted the same lines |
| [899](899-an-import-mistook-which-files-were-the-same.md) | An import mistook which files were the same |
| [900](900-a-follower-counted-copies-again.md) | A follower counted copies again |
| [901](901-a-compressed-file-passed-for-read.md) | A compressed file passed for read |
| [902](902-a-buffered-log-passed-for-caught-up.md) | A buffered log passed for caught up |
| [903](903-lines-moved-to-another-window-unmarked.md) | Lines moved to another window unmarked |
| [904](904-a-takeover-spoiled-too-much.md) | A takeover spoiled too much |
| [905](905-one-bad-line-spoiled-every-window-since.md) | One bad line spoiled every window since |
| [906](906-dated-files-were-missed.md) | Dated files were missed |
| [907](907-random-histories-lost-lines-unmarked.md) | Random histories lost lines unmarked |
| [908](908-a-restored-feed-held-up-every-window.md) | A restored feed held up every window |
| [930](930-varnish-saved-the-whole-of-an-abandoned-download.md) | Varnish saved the whole of an abandoned download |
| [931](931-cut-urls-merged-in-varnishs-default-format.md) | Cut URLs merged in Varnish's default format |
| [932](932-requests-bypassed-the-spool-unseen.md) | Requests bypassed the spool unseen |
| [933](933-a-paused-logger-passed-for-caught-up.md) | A paused logger passed for caught up |
| [934](934-squids-own-access-rules-were-opened.md) | Squid's own access rules were opened |
| [935](935-a-reloading-squid-lost-a-file-of-its-settings.md) | A reloading Squid lost a file of its settings |
| [936](936-nginx-hid-bad-requests-and-cached-slices.md) | nginx hid bad requests and cached slices |
| [937](937-varnishs-logger-read-the-wrong-ring-or-none.md) | Varnish's logger read the wrong ring, or none |
| [938](938-one-transaction-of-varnishs-did-not-tell-enough.md) | One transaction of Varnish's did not tell enough |
| [939](939-restarts-forgot-varnishs-downloads-under-way.md) | Restarts forgot Varnish's downloads under way |
| [940](940-squids-spool-believed-too-much.md) | Squid's spool believed too much |
| [941](941-our-drop-in-overruled-varnishs-own-command.md) | Our drop-in overruled Varnish's own command |
| [942](942-a-copy-of-varnishs-log-counted-again.md) | A copy of Varnish's log counted again |
| [943](943-the-parser-guessed-hosts-and-requests.md) | The parser guessed hosts and requests |
| [944](944-times-were-passed-over-in-silence.md) | Times were passed over in silence |
| [945](945-a-first-run-counted-a-short-copy-twice.md) | A first run counted a short copy twice |
| [946](946-squid-died-of-a-deleted-spool.md) | Squid died of a deleted spool |
| [947](947-a-move-of-varnish-lost-bytes-or-requests.md) | A move of Varnish lost bytes or requests |
| [948](948-a-followed-logs-writer-dropped-lines-unseen.md) | A followed log's writer dropped lines unseen |
| [949](949-an-odd-host-joins-the-path-in-varnishs-own-log.md) | An odd Host joins the path in Varnish's own log |
| [950](950-other-fields-passed-for-hosts-and-sides-and-times.md) | Other fields passed for hosts and sides and times |
| [951](951-harmless-settings-passed-for-new-bypasses.md) | Harmless settings passed for new bypasses |
| [981](981-a-second-upgrade.md) | An upgrade stopped a shipper, or misread what a rollback had left |
| [1043](1043-an-upgrade-doubled-the-errors.md) | An upgrade doubled the errors |
| [1100](1100-an-upgraded-varnish-logged-no-failed-write.md) | An upgraded Varnish logged no failed write |
| [1403](1403-a-hung-varnishncsa.md) | A hung `varnishncsa` stopped Varnish's logger for good |
| [1250](1250-a-disk-filled-and-emptied-between-two-looks.md) | A disk filled and emptied between two looks |
| [1251](1251-an-old-worker-wrote-to-a-deleted-spool-unwatched.md) | An old worker wrote to a deleted spool unwatched |
| [1252](1252-a-line-was-cut-while-no-shipper-ran.md) | A line was cut while no shipper ran |
| [1253](1253-a-disk-fills-with-no-writes-between-two-looks.md) | A disk fills with no writes between two looks |
| [1254](1254-a-buffer-in-nginxs-settings-was-overlooked.md) | A buffer in nginx's settings was overlooked |
| [1255](1255-squids-warnings-were-sought-only-through-debians-settings.md) | Squid's warnings were sought only through Debian's settings |
| [1256](1256-a-paused-log-daemon-passed-for-an-idle-cache.md) | A paused log daemon passed for an idle cache |
| [1257](1257-a-cache-out-of-the-shippers-sight.md) | A cache out of the shipper's sight |
| [1258](1258-a-time-in-the-future-hid-a-backlogs-next-file.md) | A time in the future hid a backlog's next file |
| [1259](1259-a-move-told-the-spools-reader-nothing.md) | A move told the spool's reader nothing |
| [1260](1260-histories-with-imports-moves-and-boots-lost-lines-unmarked.md) | Histories with imports, moves and boots lost lines unmarked |
| [1101](1101-an-upgrade-sets-a-parameter-of-varnish.md) | An upgrade sets a parameter of Varnish |
| [1261](1261-a-lost-import-was-run-again-after-one-of-a-copy.md) | A lost import was run again after one of a copy |
| [1262](1262-a-killed-worker-took-its-buffer.md) | A killed worker took its buffer |
| [1263](1263-a-varnishncsa-with-no-w-was-not-seen.md) | A varnishncsa with no -w was not seen |
| [1264](1264-workers-from-before-a-set-up-were-not-missed.md) | Workers from before a set-up were not missed |
| [1265](1265-a-dropped-parameter-was-kept-in-another-spelling.md) | A dropped parameter was kept in another spelling |
| [1266](1266-a-cut-xz-file-passed-for-whole.md) | A cut xz file passed for whole |
| [1267](1267-a-boot-beside-a-paused-logger-was-no-gap.md) | A boot beside a paused logger was no gap |
| [1268](1268-two-followed-logs-with-the-same-requests.md) | Two followed logs with the same requests |
| [1269](1269-a-spool-has-moments-with-no-witness.md) | A spool has moments with no witness |
| [1271](1271-a-second-move-counted-the-first-ones-file-again.md) | A second move counted the first one's file again |
| [1272](1272-three-holes-in-the-mends-of-logs.md) | Three holes in the mends of logs |
| [1273](1273-a-move-overlooked-a-relative-access-log.md) | A move overlooked a relative `access_log` |
| [1274](1274-a-boot-inside-a-move-of-varnish-was-no-gap.md) | A boot inside a move of Varnish was no gap |
| [1650](1650-settings-that-no-look-had-seen.md) | Settings that no look had seen could drop the spool |
| [1651](1651-a-reused-inode-prolonged-a-gap.md) | A reused inode prolonged a gap |
| [1652](1652-a-bypass-between-two-looks.md) | A bypass between two looks |
| [1653](1653-a-restart-of-varnish-under-its-old-logger.md) | A restart of Varnish under its old logger was no gap |
| [1654](1654-a-reinstall-began-the-move-again.md) | A reinstall began the move again |
| [1655](1655-a-shipper-or-a-second-set-up-inside-a-move.md) | A shipper or a second set-up inside a move doubled counts |
| [1656](1656-a-new-outbox-doubled-the-errors.md) | A new outbox doubled the errors |
| [1657](1657-a-move-overlooked-a-path-with-a-variable.md) | A move overlooked a path with a variable |
| [1658](1658-a-reload-inside-a-move-doubled-counts.md) | A reload inside a move doubled counts |
| [1659](1659-a-move-passed-a-paused-logger.md) | A move passed a paused logger |
| [1660](1660-settings-that-nobody-loaded-were-a-gap.md) | Settings that nobody had loaded were a lasting gap |
| [1661](1661-two-set-ups-that-were-cut-short.md) | Two set-ups that were cut short |
| [1300](1300-varnishs-queued-bytes-passed-for-sent.md) | Varnish's queued bytes passed for sent |
| [1301](1301-a-bypass-ended-before-the-caches-reload.md) | A bypass ended before the cache's reload |
| [1302](1302-a-move-of-varnish-miscounted-what-was-under-way.md) | A move of Varnish miscounted what was under way |
| [1303](1303-the-keeper-misread-a-caches-settings.md) | The keeper misread a cache's settings |
| [1212](1212-a-new-machine-owed-for-ever.md) | A new machine's first batches stayed owed after its restore |
| [1552](1552-from-end-skipped-twice.md) | `--from-end` skipped twice |
| [1553](1553-a-log-and-its-tail-were-both-imported.md) | A log and its tail were both imported |
| [1554](1554-a-servers-name-merged-its-sites.md) | A server's name merged its sites |
| [1304](1304-an-abandoned-esi-part-was-saved-whole.md) | An abandoned ESI part was saved whole |
| [1305](1305-a-rewritten-url-split-an-object-at-varnish.md) | A rewritten URL split an object at Varnish |
| [1306](1306-debian-13s-varnish-was-refused.md) | Debian 13's Varnish was refused |
| [1307](1307-three-more-bypasses-were-no-gap.md) | Three more bypasses were no gap |
| [1308](1308-the-mends-misread-quoted-statuses-and-lua.md) | The mends misread quoted statuses and Lua |
| [1309](1309-a-brace-hid-a-file-of-nginxs-settings.md) | A brace hid a file of nginx's settings |
| [1310](1310-a-refused-range-fetches-unseen.md) | A refused range fetches unseen |
| [1311](1311-a-request-of-many-steps-saves-nothing.md) | A request of many steps saves nothing |
| [1312](1312-an-unlabelled-name-is-misread.md) | An unlabelled name is misread |
| [1313](1313-a-first-line-with-no-host-merges-sites.md) | A first line with no host merges sites |
| [1314](1314-nginxs-status-in-lower-case-passes-for-varnishs.md) | nginx's status in lower case passes for Varnish's |
| [1320](1320-a-fetch-that-waits-is-miscounted.md) | A fetch that waits is miscounted |
| [1700](1700-a-retried-fetch-saved-nothing.md) | A retried fetch saved nothing |
| [1701](1701-an-abandoned-slice-is-not-logged.md) | An abandoned slice is not logged |
| [1702](1702-a-purge-by-the-sites-own-method-was-a-request.md) | A purge by the site's own method was a request |
| [1703](1703-a-logger-with-no-inotify-missed-a-run.md) | A logger with no inotify missed a run |
| [1704](1704-a-bypass-of-a-squid-with-workers-ended-early.md) | A bypass of a Squid with workers ended early |
| [1710](1710-a-field-of-another-format-became-the-host.md) | A field of another format became the host |
| [1711](1711-a-given-host-overruled-a-logged-one.md) | A given host overruled a logged one |
| [1712](1712-the-mark-for-slices-reached-other-requests.md) | The mark for slices reached other requests |
| [1713](1713-a-restart-waited-for-a-fetch-that-had-passed.md) | A restart waited for a fetch that had passed |
| [1714](1714-a-stop-overtook-the-signal-to-flush.md) | A stop overtook the signal to flush |
| [1330](1330-a-restarted-keeper-excused-a-bypass.md) | A restarted keeper excused a bypass |
| [1332](1332-a-kill-after-an-edit-hid-a-buffer.md) | A kill after an edit hid a buffer |
| [1331](1331-a-touched-secret-was-a-bypass.md) | A touched secret was a bypass |
| [1371](1371-a-late-restore-drops-new-batches.md) | A late restore dropped a new machine's batches |
| [1602](1602-an-empty-folder-stopped-a-replay.md) | A start on an empty folder stopped a shipper's replay |
| [1610](1610-four-holes-in-the-mends-of-moves.md) | Four holes in the mends of moves and bypasses |
| [1611](1611-a-blind-shipper-keeps-left-settings.md) | A packaged shipper keeps settings that nginx has left |
| [1900](1900-overlapping-files-after-an-outage.md) | Overlapping files counted twice after an outage |
| [1901](1901-a-copy-of-lines-that-were-never-read.md) | A copy of lines that were never read was ignored |
| [1902](1902-overlapping-files-at-a-first-run.md) | Overlapping files at a first run |
| [1903](1903-a-ring-came-round-unseen.md) | A ring of files came round unseen |
| [2100](2100-a-second-upstream-hid-a-host-with-no-dot.md) | A second upstream hid a host with no dot |
| [2101](2101-subrequests-counted-as-requests.md) | Subrequests counted as requests |
| [2102](2102-a-low-vsl-reclen-merges-urls.md) | A low `vsl_reclen` merges URLs |
| [2103](2103-an-import-could-not-go-on-after-its-live-file-grew.md) | An import could not go on after its live file grew |
| [2104](2104-an-abandoned-update-was-not-logged.md) | An abandoned update was not logged |
| [2105](2105-a-stop-drops-what-is-under-way.md) | A cache's stop drops what is under way |
| [2106](2106-an-imports-gap-ended-before-the-logger-began.md) | An import's gap ended before the logger began |
| [2120](2120-a-resumed-import-and-late-lines.md) | A resumed import cannot take late lines |
| [2121](2121-a-finished-import-overtook-its-shipper.md) | A finished import overtook its shipper |
| [2122](2122-a-copy-within-one-second.md) | A copy within one second passes for traffic |
| [2123](2123-subrequests-were-judged-in-the-wrong-block.md) | Subrequests were judged in the wrong block |
| [2130](2130-retries-at-a-logs-start-moved-the-host.md) | Retries at a log's start moved the host |
| [2131](2131-a-whole-url-was-doubted.md) | A whole URL was doubted |
| [2132](2132-retries-move-the-host-in-a-format-with-commas.md) | Retries move the host in a format with commas |
| [2163](2163-squids-ipv6-hosts-were-cut.md) | Squid's IPv6 hosts were cut |
| [2220](2220-logging-subrequests-changed-a-sites-maps.md) | Logging subrequests changed a site's maps |
| [2221](2221-a-set-up-ended-nginxs-built-in-log.md) | A set-up ended nginx's built-in log |
| [2222](2222-a-later-map-gets-a-subrequests-value.md) | A later map gets a subrequest's value |
| [2223](2223-a-mended-bypass-stayed-accepted.md) | A mended bypass stayed accepted |
| [2224](2224-settings-in-a-hidden-folder-changed-unseen.md) | Settings in a hidden folder changed unseen |
| [2225](2225-slices-within-a-bypass-passed-for-saved.md) | Slices within a bypass passed for saved |
| [2226](2226-a-file-behind-a-secret-one-changed-unseen.md) | A file behind a secret one changed unseen |
| [2227](2227-a-new-file-behind-a-secret-one-went-unseen.md) | A new file behind a secret one went unseen |
| [2228](2228-what-a-mirror-fetched-was-not-counted.md) | What a mirror fetched was not counted |
| [2229](2229-nginxs-own-log-is-written-twice.md) | nginx's own log is written twice |
| [2230](2230-a-maintenance-page-ended-an-acceptance.md) | A maintenance page ended an acceptance |
| [2231](2231-advice-on-nginxs-settings-misled.md) | Advice on nginx's settings misled |
| [2240](2240-a-set-up-missed-a-running-cache.md) | A set-up missed a cache that systemd had not started |
| [2241](2241-a-cache-was-cut-off-from-its-spool.md) | A cache was cut off from its spool with no gap |
| [2242](2242-varnish-needed-a-file-of-the-removed-package.md) | Varnish needed a file of the removed package |
| [2243](2243-squids-own-log-is-written-twice-open.md) | Squid's own log is written twice (open) |
| [2244](2244-our-drop-in-overruled-a-sites-whole-unit.md) | Our drop-in overruled a site's whole unit for Varnish |
| [2260](2260-a-renamed-machine-replayed-another-shop.md) | A renamed machine replayed another shop's counts |
| [2261](2261-a-trials-rules-outlived-its-fleet.md) | A trial's rules outlived its fleet |
| [2263](2263-an-outbox-with-no-name.md) | An outbox with no name yet replays into another branch |
| [2300](2300-an-abandoned-include-is-not-logged.md) | An abandoned include is not logged |
| [2301](2301-a-killed-varnishs-last-lines-come-late.md) | A killed Varnish's last lines come late |
| [2302](2302-an-empty-outbox-refuses-a-new-name-open.md) | An empty outbox refuses a new name (open) |
| [2421](2421-a-stop-cut-off-a-restart-or-a-fetch-unmarked.md) | Varnish's stop cut off a restarted request, or a lone fetch, with no mark |
| [2422](2422-a-closed-logger-kept-its-lock.md) | A logger that had closed its spool kept its lock for a moment |
| [2423](2423-a-starved-set-up-chased-varnishs-ring.md) | A starved set-up chased the end of Varnish's ring |
| [2440](2440-a-log-beside-a-spool-counted-slices.md) | A log beside a spool counted slices as requests |
| [2441](2441-a-redirected-subrequest-counted-as-a-request.md) | A redirected subrequest counted as a request |
| [2442](2442-a-counted-block-within-a-bypass-was-lost.md) | A counted block within a bypass was lost unseen |
| [2443](2443-a-second-set-up-missed-a-failed-reload.md) | A second set-up missed a failed reload |
| [2444](2444-an-old-file-excused-a-new-bypass.md) | An old file excused a new bypass |
| [2445](2445-a-cut-off-squids-gap-ended-too-soon.md) | A cut-off Squid's gap ended too soon |
| [2446](2446-a-harmless-edit-beside-a-secret-file-was-a-gap.md) | A harmless edit beside a secret file was a gap |
| [2447](2447-an-accepted-server-took-a-counted-name.md) | An accepted server took a counted name |
| [2448](2448-a-closed-folder-cut-squid-off-unseen.md) | A closed folder cut Squid off unseen |
| [2449](2449-a-removal-broke-a-link-to-our-vcl.md) | A removal broke a link to our VCL |
| [2451](2451-nginxs-own-reply-counted-as-saved.md) | nginx's own reply counts as saved |
| [2455](2455-a-sliced-gateway-hit-was-no-hit.md) | A sliced hit of FastCGI, uwsgi or SCGI was no hit |
| [2456](2456-the-advised-include-broke-a-site-in-conf-d.md) | The advised include broke a site in conf.d |
| [2457](2457-fastcgis-framing-counts-as-fetched.md) | FastCGI's framing counts as fetched |
| [2450](2450-a-private-working-folder-hides-varnish.md) | A private working folder hides Varnish |
| [2464](2464-a-dead-group-of-upstreams-moved-the-host.md) | A dead group of upstreams moved the host |
| [2465](2465-a-stray-shipper-left-a-feed.md) | A stray shipper left a feed that never ended |
| [2466](2466-a-refused-visit-renamed-an-empty-outbox.md) | A refused visit renamed an empty outbox |
| [2467](2467-a-renamed-outbox-claimed-a-loss.md) | A renamed outbox made its new branch claim a loss |
| [2452](2452-a-keeper-that-is-shut-out-records-no-loss.md) | A keeper that is shut out records no loss |
| [2480](2480-an-import-could-not-go-on-after-its-empty-file-grew.md) | An import cannot go on after its empty live file gains a line |
| [2481](2481-a-lost-import-and-a-grown-live-file.md) | A lost import is not taken again once its live file has grown |
| [2482](2482-other-limits-of-varnish-hid-a-cut-url.md) | Other limits of Varnish hid a cut URL |
| [2424](2424-a-lagging-logger-did-not-stop.md) | A logger that was slower than Varnish did not stop |
| [2485](2485-an-import-missed-buffered-lines.md) | An import missed buffered lines, with no mark |
| [2486](2486-the-outbox-to-move-was-only-a-link.md) | The outbox to move away was only a link |
| [2487](2487-lost-imports-counted-twice-in-two-groupings.md) | Lost imports counted twice in two groupings |
| [2502](2502-a-busy-logger-paused-with-records-unread.md) | A busy logger paused with records unread |
| [2503](2503-a-keeper-that-starts-shut-out-records-no-loss.md) | A keeper that starts shut out records no loss |
| [2601](2601-a-long-download-passed-for-no-traffic.md) | A long download passed for no traffic |
| [2702](2702-a-copy-with-no-times.md) | A copy of a log with no times counted twice |
| [2821](2821-a-busy-log-with-no-cache-status-was-refused.md) | A busy log with no cache status was refused for good |
| [2822](2822-a-visitor-stopped-a-shipper.md) | A visitor stopped a shipper of a stock log |
| [2823](2823-a-visitor-named-a-field-in-json.md) | A visitor named a field in JSON |
| [2824](2824-fields-were-passed-over-with-no-doubt.md) | Fields were passed over with no doubt |
| [2825](2825-waiting-lines-were-checked-only-at-a-start.md) | Waiting lines were checked only at a start |
| [2860](2860-the-module-took-nchans-copy-for-the-request.md) | nginx's module took nchan's copy for the request |
| [2861](2861-a-refused-reload-broke-later-workers.md) | A refused reload broke later workers |
| [2862](2862-a-post-action-hid-its-request.md) | A `post_action` hid its request |
| [2863](2863-a-replaced-reply-fetched-nothing.md) | A reply that nginx replaced fetched nothing |
| [2864](2864-a-deleted-folder-kept-nginx-from-starting.md) | A deleted folder kept nginx from starting |
| [2881](2881-a-wrapper-hid-varnishs-stop.md) | A wrapper script hid Varnish's stop |
| [2882](2882-a-spliced-tunnel-counted-nothing.md) | A spliced tunnel counted nothing |
| [2883](2883-squids-count-left-requests-out.md) | Squid's count left out requests that were not the keeper's |
| [2884](2884-varnishs-first-compile-was-a-gap.md) | Varnish's first compile was a gap |
| [2885](2885-roots-steps-read-what-the-cache-chose.md) | Root's steps read what the cache's user chose |
| [2886](2886-a-loss-while-squid-stops-is-unseen.md) | A loss while Squid stops is unseen |
| [2900](2900-a-refused-shippers-log-was-left-out.md) | A refused shipper's log was left out of exact totals |
| [2901](2901-a-lost-import-and-a-new-shipper.md) | A lost import and a new shipper both counted some lines |
| [2902](2902-a-copy-that-starts-among-equal-lines.md) | A copy that starts among equal lines counted twice |
| [2903](2903-a-disk-that-is-lost-during-a-wait.md) | A disk that was lost during a wait needed a person |
| [2940](2940-the-old-maps-had-no-watcher.md) | The old maps had no watcher, and `requests` no mark |
| [2941](2941-an-outbox-that-nobody-named.md) | An outbox that nobody named replayed into another branch |
| [2922](2922-the-advice-chose-a-host.md) | The advice chose a host, and Compose's tag hid one |
| [2970](2970-a-visitors-run-stopped-runs-with-once.md) | A visitor's long run stopped every run with --once |
| [2768](2768-a-lease-failed-a-set-up.md) | A lease on a spool failed a set-up |
| [3403](3403-an-older-shipper-could-not-replay.md) | After going back, a shipper could not replay its outbox |
| [3810](3810-an-import-left-lines-out-of-the-spaces.md) | An import left most lines out of the other key spaces |
| [3831](3831-a-log-that-nginx-names-twice.md) | A log that nginx names twice doubled every count |
| [4250](4250-waiting-lines-pushed-out-a-replay.md) | Lines that could wait pushed out the batches that a restore needed |
| [4251](4251-a-refused-batch-became-a-gap.md) | A batch that an older branch refused became a gap for good |
| [4261](4261-a-live-batch-spoiled-an-import.md) | One live batch spoiled the rest of an import |
| [4262](4262-one-line-emptied-a-month.md) | One line out of order emptied an imported month |
| [4263](4263-an-import-of-many-files-took-gigabytes.md) | An import of 4,000 files took 4 GB |
| [4264](4264-a-rotation-swapped-an-imports-files.md) | A rotation during an import swapped its files |
| [4265](4265-an-import-counted-half-a-line.md) | An import counted half a line |
| [4266](4266-a-gap-was-dated-by-another-site.md) | An import dated a gap by another site's log |
| [4274](4274-the-doctor-failed-a-receiver.md) | The doctor failed a healthy shipper that receives lines |
| [4275](4275-an-import-after-join-was-refused.md) | An import straight after `treetop join` was refused |
| [4154](4154-squids-rule-cut-off-a-shop.md) | Squid's rule cut off a shop |
| [4155](4155-going-back-stopped-counting.md) | Going back stopped counting |
| [4156](4156-an-unreloaded-nginx-doubled-counts.md) | An unreloaded nginx doubled counts |
| [4157](4157-nginxs-lines-had-one-origin.md) | Nginx's lines had one origin, one time and an early status |
| [4158](4158-varnishs-fetches-lacked-their-requests-facts.md) | Varnish's fetches lacked their requests' facts |
| [4159](4159-squid-cut-content-types.md) | Squid cut content types, and hid failed attempts |
| [4160](4160-a-closed-spool-killed-squid.md) | A closed spool killed Squid |
| [4161](4161-a-long-spool-stalled-nginx.md) | A long spool stalled nginx |
| [4162](4162-a-killed-cache-left-no-mark.md) | A killed nginx or Squid left no mark |
| [4350](4350-the-collectors-examples-lost-lines.md) | The examples for collectors lost lines |
| [4351](4351-a-refused-backlogs-gap-was-misplaced.md) | The gap of a refused request was in the wrong place |
| [4353](4353-lines-that-a-collector-dropped-left-no-mark.md) | Lines that a collector dropped left no mark |
| [4354](4354-some-repeated-records-counted-twice.md) | Some repeated records counted twice |
| [4355](4355-a-refusal-did-not-reach-the-branch.md) | A refused shipper left no mark |
| [4356](4356-time-before-a-logs-first-line-was-exact.md) | The time before a log's first line was exact and empty |
| [4357](4357-a-cut-at-a-files-end-was-unseen.md) | A line that a full disk cut at a file's end counted |
| [4400](4400-the-first-field-gave-a-detail.md) | The first likely field gave the origin, type, client and agent |
| [4401](4401-lines-counted-in-the-wrong-hour.md) | Lines counted in the wrong hour |
| [4402](4402-named-formats-were-read-loosely.md) | The formats of HAProxy and Caddy were read loosely |
| [4403](4403-flags-were-not-held-to.md) | A flag gave wrong counts |
| [4404](4404-labelled-lines-were-dropped-or-merged.md) | Labelled lines were dropped, or merged under a machine's name |
| [4550](4550-waiting-lines-counted-twice.md) | After copytruncate, waiting lines counted again in place of later ones |
| [4551](4551-waiting-lines-in-another-folder.md) | Waiting lines were lost when rotation moved their file to another folder |
| [4552](4552-false-hole-after-an-upgrade.md) | A collector's offsets showed a false hole after an upgrade |
| [4553](4553-collector-mixed-two-files.md) | The Collector's example mixed two days at its first start |
| [4170](4170-going-back-lost-squids-requests.md) | Going back lost Squid's requests |
| [4171](4171-a-killed-nginx-still-left-no-mark.md) | A killed nginx still left no mark |
| [4172](4172-short-requests-hid-squids-kill.md) | Short requests hid Squid's kill |
| [4173](4173-a-restart-after-a-slow-compile-was-a-gap.md) | A restart after a slow compile was a gap |
| [4174](4174-abandoned-fetches-were-missing-from-the-origins.md) | Abandoned fetches were missing from the origins |
| [4554](4554-odd-lines-blocked-a-collector.md) | Odd lines blocked a collector until a person gave a flag |
| [4555](4555-first-odd-lines-block-a-collector-open.md) | Odd lines can still block a collector before its log has settled (open) |
| [4556](4556-collector-repeats-an-import-open.md) | A collector that sends an imported file leaves a gap (open) |
| [4507](4507-caddys-slow-empty-reply-open.md) | Caddy's slow, empty reply is not counted (open) |
| [4509](4509-a-files-last-lines-open.md) | A collector drops a file's last lines unnoticed (open) |
| [4650](4650-an-abandoned-later-include-left-no-mark.md) | An abandoned later include left no mark |
| [4284](4284-a-later-runs-line-spoils-a-window-open.md) | A later import's line spoils another log's window (open) |
| [4700](4700-doubts-end-with-their-feed.md) | Doubted lines became exact when their feed was retired |
| [4701](4701-a-visitor-makes-a-gap.md) | One visitor could make a gap in a received log |
| [4175](4175-a-killed-squid-5-with-several-workers-leaves-no-mark.md) | A killed Squid 5 with several workers left no mark |
| [4508](4508-a-refusal-that-cannot-be-told.md) | A refusal that the branch could not be told of left no mark |
| [4702](4702-a-hole-before-the-first-record.md) | A hole just before a log's first record to arrive was not noticed |
| [5100](5100-a-file-read-again-was-a-gap.md) | A file that a collector read again was a gap |
| [2971](2971-a-second-start-under-another-path.md) | A second start under another path left a wait |
| [5101](5101-a-kill-hid-new-requests.md) | A kill with only new requests under way left no mark |
| [5300](5300-new-lines-were-passed-over-as-old.md) | New lines were passed over as old |
| [5301](5301-a-late-line-was-a-hole.md) | A late line was taken for a hole |
| [5302](5302-a-retry-dropped-a-new-file.md) | A retry after a rotation dropped the new file's lines |
| [5303](5303-a-guess-ends-with-its-shipper.md) | An unproved guess ended with its shipper |
