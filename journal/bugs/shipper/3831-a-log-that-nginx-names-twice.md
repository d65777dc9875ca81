# Bug 3831: a log that nginx names twice doubled every count

**How it showed.** With Debian's nginx, an `access_log` line for `access.log` was added to `http` beside the stock one. 15 requests counted as 30, the answer was exact, and the doctor said nothing.

**Found by** a model that followed the manual as a new user.

**Cause.** nginx writes a line for each `access_log` of a block, even to one file. Nothing in the second line shows that it is the same request.

**Fix.** The rule for subrequests now covers this too: where nginx's settings show more than one line for a request, the lines that are read are a gap, with the cause. So are an import's. The doctor names both places.
The settings are read every 10 s, and lines from between two readings used to be judged by the earlier one. They are now judged by the later one too.

**Test.** `TestALogThatOneBlockNamesTwiceIsAGap` runs a real nginx, and gets an exact answer without the fix. `TestWhichLogsGetARequestTwice`, `TestLinesFromJustAfterAChangeOfSettingsAreAGapToo`.

**Cost, and what is left.** A spool has none of this. For a followed log, the settings must be in the shipper's sight, and are those of the files, not of the last reload. A new doubling can take 10 s to be marked.
Two lines with different `if=` conditions are taken to share out the requests. Calling those a gap would spoil every answer of a site that logs its errors in a longer format.
