# Bug 1500: the spool's fault test excused all of Varnish's requests

**How it showed.** On Varnish, `TestFaultsLoseAndDoubleNoSyncedLine` demanded 500 requests of about 50,000: just those after the last fault. It would have passed had every line under the faults been lost. On every cache, a lost line and a doubled one cancelled if they were among the same 50.

**Found by** a model reading the judges' waivers.

**Cause.** The test finds what a power cut has spared by reading the spool, and leaves out the lines of fetches. It took any line with `"bereq ` for one, but a miss's own line has that in its link to the fetch. With no survivor, nothing counted as synced.

**Fix.** It knows a fetch by the field after the id. Each request has a key of its own. The test fails if it has excused more requests than it demands.

**Test.** The same. With the old rule it excused 47,674 to 61,043 requests in three runs. With the new one it demanded 44,662 to 56,410 in five runs with new seeds, and excused 4,380 to 7,356. Nothing was lost or doubled, nor in three runs each of nginx and Squid.
