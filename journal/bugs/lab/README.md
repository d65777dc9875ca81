# The lab: bugs

| Bug | Subject |
| --- | --- |
| [88](088-a-record-cut-after-a-restart.md) | The benchmark's judge called a right answer wrong |
| [144](144-a-phase-before-its-faults.md) | A benchmark's phase could begin before its faults |
| [145](145-a-run-ended-during-a-restart.md) | A benchmark did not wait for a host that was starting again |
| [291](291-an-edit-that-changed-nothing.md) | The lab's judge took an edit that changed nothing for the maker of its version |
| [561](561-trials-on-late-links.md) | The check took a busy machine for a hidden round |
| [562](562-last-was-counted-from-the-sending.md) | The check counted `last` from when a question was sent |
| [1024](1024-large-tests-passed-real-deadlines.md) | Three large tests failed on a busy machine |
| [1061](1061-the-check-ended-a-scraped-window-at-its-asking.md) | The check ended a scraped window at its asking |
| [1072](1072-the-test-of-analysts-shared-its-process-with-simulations.md) | The test of analysts shared its process with simulations |
| [1405](1405-the-race-detector-missed-the-large-arrays.md) | The race detector could not see the store's large arrays |
| [1550](1550-three-tests-raced-with-their-own-steps.md) | Three tests raced with their own steps |
| [1409](1409-no-reordering-and-no-rule-for-healthy-branches.md) | The lab could not show that a healthy branch was left out |
| [1500](1500-the-spools-fault-test-excused-varnish.md) | The spool's fault test excused all of Varnish's requests |
| [1501](1501-the-judges-demanded-too-little.md) | The judges demanded less than is promised |
| [2151](2151-the-judge-inferred-a-false-edge.md) | The judge inferred a false start for a missing branch's snapshot |
| [2153](2153-the-judge-missed-a-loss-that-was-learned-late.md) | The judge missed a loss that was learned late |
| [2155](2155-the-judge-hurried-a-starved-link.md) | The judge gave a starved link too little time to recover |
| [2420](2420-tests-of-real-caches-raced-with-the-clock.md) | Tests of real caches raced with the clock |
| [2460](2460-the-judge-allowed-hours-that-nobody-heard.md) | The judge allowed a start at hours in which nobody heard the branch |
| [2504](2504-the-judge-began-a-window-before-a-slow-clock.md) | The judge began a window before a slow clock had |
| [2801](2801-a-mended-link-stayed-dead.md) | The emulator kept a mended link dead for two minutes |
| [5451](5451-a-timed-refusal-stood-in-the-tests-own-backlog.md) | A timed refusal stood in the test's own backlog |
| [5211](5211-a-move-replaced-the-damaged-file.md) | A move replaced the file that a test had damaged |
