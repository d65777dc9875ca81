# Bug 4157: nginx's lines had one origin, one time and an early status

**Found by** a model testing the intake.

**How it showed.** Ten slices from two servers all counted under one, with the time of the first. Most bytes of a slow 206 counted under 200.

**Cause.** A line summed the bytes of all fetches, but took the server and the time from the main request. The status was noted before nginx's own filters changed it.

**Fix.** The module lists each request to an origin, and a line describes at most one ([4165](../../decisions/shipper/4165-origins-count-their-own-requests.md)). The status is noted after the filters. The formats keep their names and gain labels, so either release reads the other's lines.

**Test.** `accesslog.TestEachSourceCountsWhatItsClientAndItsOriginsRecorded`.

**Cost.** One line for each slice or failed attempt. A slice whose client leaves before its headers come has no line.
