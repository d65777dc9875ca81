# Bug 2442: A counted block within a bypass was lost unseen

**How it showed.** A server had its own log, which was accepted, and one of its locations wrote to the spool. A deploy dropped that location's include, and an exact answer had 5 requests for 35.

**Found by** a model testing the operator's tools.

**Cause.** Nothing within a bypass was reported as one.

**Fix.** The keeper notes the blocks within a bypass that write to the spool, beside the mended entries. One that no longer does is a bypass until the next set-up. Blocks within a counted one are judged like any other.

**Test.** `setup.TestWhatWasAlwaysLeftOutIsNoGap`.

**Cost, and what is left.** The keeper's log names the block, and the doctor only the server. A block that is deleted is not noticed, and nor is one with an uncounted namesake in a server of the same name.

**The rest is fixed by removing the cause.** The module counts every block, whatever its `access_log`, and the keeper's notes and their tests are deleted ([2620](../../decisions/shipper/2620-setting-up-nginxs-module.md)). `deploy.TestEveryBlockOfNginxCountsWhateverItsLog` demands the true counts.
