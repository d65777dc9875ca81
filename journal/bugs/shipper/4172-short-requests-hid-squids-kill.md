# Bug 4172: Short requests hid Squid's kill

**Found by** a model testing [4162](4162-a-killed-cache-left-no-mark.md).

**How it showed.** A Squid that also served small hits was killed during three downloads, and the answer was exact and unmarked.

**Cause.** The keeper notes only how many requests are open, and took one off for any line whose request began before the list was read. Each short request that ended during the question passed for a download.

**Fix.** It counts only requests that have been open for 100 ms, and notes when the last of them began, by Squid's clock. A line that began later takes none off. The question before a stop still counts every request. A list of all the requests would not fit in the spool's header.

**Test.** `squid.TestShortRequestsHideNoDownloadThatAKillCutsOff`.

**Cost.** A request under 100 ms old at the last list goes unnoticed, as later ones do. A long request that ends during that very question can still pass for a later one.
