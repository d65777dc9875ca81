# Bug 4175: A killed Squid 5 with several workers leaves no mark

**Found by** the model that fixed [4162](4162-a-killed-cache-left-no-mark.md).

**How it shows.** Downloads that the kill cuts off are missing from an exact, unmarked answer.

**Cause.** Each worker of such a Squid leaks 6 kB for every question. So it is asked only every four minutes, and never for its open requests.

**Options, neither built.** A list every four minutes would double the leak, and miss nearly every download. A mark for each run that ends without the unit's last question would also mark each plain stop of a Squid that runs without that unit.

**Test.** `squid.TestAKillOfASquid5WithSeveralWorkersLeavesAMark`, which is expected to fail.
