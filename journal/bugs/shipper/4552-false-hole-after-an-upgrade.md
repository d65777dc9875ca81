# Bug 4552: a collector's offsets showed a false hole after an upgrade

**Found by** a model testing the fix of bug 4353.

**How it showed.** No line was lost, but a gap came 40 s after a later file had passed the offset at which the shipper was upgraded.

**Cause.** A request that ended where an old run began was joined to it, so its own file's next line followed nothing.

**Fix.** Only a run that awaits lines is joined at its start. Lines that end at the start of any other, and are no later than it, await nothing and stay a run of their own. Comparing times alone would not do: two files can have lines of one second.

**Test.** `TestALaterFileMayPassTheStartOfARun`.

**Cost.** One more pass over at most 256 runs for each request.
