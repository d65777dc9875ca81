# 2865: Breaking nginx's module

A model that had written none of it read the module beside nginx 1.22.1, and drove it. It found bugs 2860 to 2864, which are mended.

| What | How much | Result |
| --- | --- | --- |
| The same requests to an nginx with the module and one without, held against what the origin sent and the client got | 3,972 requests before the mends and 3,603 after, in about 60 blocks: slices, includes, filters, redirects, updates, threads, Lua, njs, echo, srcache, nchan | 2860, 2862 and 2863. No reply was changed by the module. |
| An nginx built with AddressSanitizer and `NGX_DEBUG_PALLOC`, so that it sees within pools, with clients that leave, pipelining, HTTP/2, reloads and reopenings | 27,757 requests with the mends | No report, and no line missing or twice, in the requests of HTTP/1. Those of HTTP/2 were not counted. nchan was left out, since nginx's charset filter also reads its freed copies. |
| A worker's memory and files | 300,000 requests | Neither grew. |
| A reload that nginx refuses, and then a killed worker | 3 kinds | 2861 |
| A full ext4 under the spool and the outbox, with restarts | 125,000 requests, and then 46,000 that use up the reserve | Exact, and then a gap |
| systemd and apt, at about 450 requests a second: the upgrade from `e805e1da`, reloads, rotations, restarts, `USR2`, nginx and the module up and down, pauses, kills, reboots | 17 steps | Each exact, with the client's count |
| The same: each package removed or purged, and a deleted spool or folder | 8 steps | nginx started after each but 2864. Each loss became a gap. |

## What stays as nginx has it

- The 25 bytes of a `100 Continue` count as sent, as in `$body_bytes_sent`.
- A reply that a filter breaks off before its first byte has the status that it would have had.
- A cached body that Lua captures can count as saved, up to what is sent, though the script may send something else.
- Debian's cache purge module crashed a worker at each `PURGE`, and echo's subrequests hung, with or without the module.

## The replaced tests

They are as strict, with one exception. A miss that fails its client's range used to be partly counted. It now counts what nginx read, 3.6 kB of 50 kB that the origin sent, with no mark, like any other reply that nginx hangs up on.
No test went from a removal, through an accepted gap, to a second set-up. `deploy.TestASecondSetUpIsAGapThoughThatOfTheRemovalWasAccepted` now does.

Not tried: other versions of nginx with these mends, TLS, HTTP/3, Perl, and a power cut.
