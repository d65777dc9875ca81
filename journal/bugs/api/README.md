# Questions, answers and the console: bugs

| Bug | Subject |
| --- | --- |
| [38](038-overview-hit-ratio.md) | The overview showed a hit ratio that was never true |
| [39](039-shares-of-unknown-traffic.md) | Shares of traffic that was not known |
| [41](041-frozen-coordinator.md) | The Fleet page passed for fresh while its coordinator hung |
| [53](053-mapped-loopback.md) | Another site could ask at [::ffff:127.0.0.1] |
| [57](057-aged-standing-question.md) | An aged standing question stopped the next start |
| [76](076-flush-behind-another.md) | `Flush` ignored its deadline behind another |
| [117](117-unsynced-bundles.md) | The pki commands did not sync what they wrote |
| [140](140-regions-of-an-incomplete-item.md) | An item's regions looked whole while a branch was missing |
| [141](141-not-fed-left-out.md) | The overview and CSV left out branches that are not fed |
| [143](143-short-patience.md) | A Go client with little patience never tried its next server |
| [358](358-flush-named-one-key.md) | Flush named only the last key that it left out |
| [480](480-a-standing-answer-outlived-a-revocation.md) | A standing answer outlived a revocation |
| [506](506-asked-too-soon-after-a-rotation.md) | A rotation emptied the standing answers for a whole turn |
| [513](513-a-long-last-stopped-some-starts.md) | A standing `last` just over the retention stopped the start at some hours |
| [966](966-a-standing-comparison-stopped-a-start.md) | A standing comparison stopped a start |
| [1030](1030-rates-went-by-the-time-of-asking.md) | Rates went by the time of asking |
| [1031](1031-some-caveats-were-only-in-the-json.md) | Some caveats were only in the JSON |
| [1032](1032-a-standing-answer-outlived-an-accepted-loss.md) | A standing answer outlived an accepted loss |
| [1034](1034-a-client-stayed-with-a-useless-coordinator.md) | A client stayed with a useless coordinator |
| [1035](1035-odd-input-was-misread.md) | Odd input was misread |
| [1037](1037-lookups-were-not-counted-and-dropped-a-named-counter.md) | Lookups were not counted, and dropped a named counter |
| [1012](1012-one-answer-passed-the-memory.md) | One answer took twice the memory |
| [1013](1013-stalled-uploads.md) | Two stalled uploads kept all updates out |
| [1050](1050-a-path-opened-every-key-that-starts-like-it.md) | A path opened every key that starts like it |
| [1051](1051-a-link-or-a-row-lost-its-window.md) | A link or a row lost its window |
| [1052](1052-the-overview-and-the-fleet-showed-old-figures-as-new.md) | The overview and the fleet showed old figures as new |
| [1053](1053-an-end-before-the-start-was-widened-into-a-window.md) | An end before the start was widened into a window |
| [1054](1054-the-console-hid-a-figure-or-made-one-up.md) | The console hid a figure or made one up |
| [1057](1057-some-input-was-ignored-or-split.md) | Some input was ignored or split |
| [1058](1058-three-keys-looked-the-same.md) | Three keys looked the same |
| [1060](1060-an-unverified-list-of-branches-looked-sure.md) | An unverified list of branches looked sure |
| [1062](1062-a-standing-question-gave-0-for-traffic-that-nobody-counted.md) | A standing question gave 0 for traffic that nobody counted |
| [1063](1063-refused-histories-went-uncounted-again.md) | Refused histories went uncounted again |
| [1025](1025-a-paused-branch-dropped-an-upload.md) | A paused branch dropped its only upload |
| [1556](1556-the-console-blamed-the-coordinator-for-a-token.md) | The console blamed the coordinator for a token |
| [1850](1850-a-swallowed-request-held-a-client.md) | A swallowed request held a client |
| [1853](1853-traffic-lacked-its-caveats.md) | Traffic lacked its caveats |
| [1854](1854-a-list-of-branches-stayed-with-a-cut-off-coordinator.md) | A list of branches stayed with a cut off coordinator |
| [1855](1855-a-region-opened-its-neighbours-too.md) | A region opened its neighbours too |
| [1856](1856-csv-gave-0-for-a-counter-that-was-not-counted.md) | CSV gave 0 for a counter that was not counted |
| [2162](2162-ctrl-c-did-not-end-a-wait-for-input.md) | Ctrl-C did not end a wait for input |
| [2164](2164-a-client-does-not-wait-for-a-restart.md) | A client did not wait for a restart |
| [2462](2462-an-items-table-hid-a-gap.md) | An item's table showed a branch with a gap as whole |
| [2463](2463-a-branch-that-was-left-out-was-said-to-count.md) | A branch that was left out was said to count |
| [2484](2484-ctrl-c-could-store-a-cut-roster.md) | Ctrl-C could store a cut roster |
| [2762](2762-a-label-that-only-looked-the-same.md) | A label that only looked the same left a branch out |
| [2763](2763-prewarm-listed-a-forms-target.md) | `prewarm` listed a form's target |
| [2764](2764-a-removed-shop-lowered-past-totals.md) | A removed shop lowered past totals with no word |
| [2741](2741-two-estimates-of-what-is-missing.md) | Two estimates of what is missing |
| [2743](2743-the-console-showed-old-state-as-present.md) | The console showed old state as present, and lost its reader's place |
| [2840](2840-a-link-lost-the-report-of-a-missing-branch.md) | A link lost the last report of a branch that was away |
| [2841](2841-outputs-that-the-new-notes-missed-or-moved.md) | Outputs that the new notes missed or moved |
| [4272](4272-an-alert-came-after-its-trouble.md) | An alert came ten minutes after its trouble had ended |
| [4004](4004-a-report-had-a-scope-of-its-own.md) | A report chose its branches by rules of its own |
| [4010](4010-a-long-where-got-a-bare-431.md) | A long `where` got a bare 431 |
| [4012](4012-rounds-counted-only-the-last-asking.md) | `rounds` counted only the last asking |
| [4013](4013-close-refused-a-long-list.md) | `close` refused more than about 340 branches |
| [4301](4301-a-rise-gave-rough-counts-as-exact.md) | A rise gave rough counts as exact |
| [4302](4302-a-reports-objects-hid-a-partial-counter.md) | A report's objects hid a partly counted counter |
| [4303](4303-a-report-compared-the-fleet-with-one-shop.md) | A report compared the fleet with one shop |
| [4304](4304-the-overview-showed-a-part-as-the-whole.md) | The overview showed a part as the whole |
| [4305](4305-every-client-was-new.md) | Every client was new beside a window that had expired |
| [4306](4306-the-consoles-report.md) | The console's report differed from the command's |
| [4307](4307-closed-shops-and-clients-in-the-console.md) | Closed shops had no mark, and a client led to itself |
| [4308](4308-try-called-an-unread-log-exact.md) | `try` called an unread log exact |
| [4309](4309-prewarm-listed-a-cached-post.md) | `prewarm` listed a cached POST, and text that a shell expands |
| [4310](4310-one-short-batch-silenced-alerts.md) | One short batch silenced a shop's alerts |
| [4311](4311-a-late-start-passed-for-a-whole-month.md) | A late start passed for a whole month, and a history dropped months |
| [4602](4602-a-removed-shop-lost-its-labels.md) | A removed shop lost its labels in its last month |
| [4505](4505-the-doctor-passed-uncounted-shops.md) | The doctor passed shops that were not counted |
| [5152](5152-a-letter-of-another-script-split-a-region.md) | A letter of another script split a region |
