# A short run of Varnish

The logger looks for a ring every 250 ms, and assumed an unseen run only after 10 s away. With the logger paused, a real Varnish that was restarted twice lost 10 of 210 requests with no break. So did its worker alone.
A worker that crashes soon after each start could do the same to a healthy logger. The twin in [384](../../checks/384-breaking-the-shipper.md) covers only a logger that is not running.

| Option | Against |
| --- | --- |
| A shorter limit, or faster looks | No time is short enough, and a busy machine's restart becomes a gap. |
| The manager's count of its workers' starts | It ends with the manager, and is another of Varnish's formats to read. |
| A command in Varnish's unit that counts starts | It misses the worker's restarts, and puts Treetop in the way of the cache's start. |
| **Count the creations of `_.vsm_child` with inotify** | It needs a running logger. |

Only the last was built: a run whose ring was never opened is a loss. Both cases now have a break, and single restarts, also beside a paused logger, have none. Only Varnish 7.1 was run.
The logger watches deletions too, since inotify merges equal events in a row.

A start that fails before the logger has opened its ring is now a gap, though it may have served nothing. Nothing shows that it did not.

## What remains

A run is still unseen if no logger runs at any time during it, and the keeper does not look twice (10 to 20 s). `TestARunOfVarnishThatNobodySawLeavesNoTrace` is its twin.
The limit of 10 s is also all that guards a logger that was refused inotify, which warns, and the run that first makes Varnish's working folder.
