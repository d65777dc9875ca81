# Bug 4175: A killed Squid 5 with several workers left no mark

**Found by** the model that fixed [4162](4162-a-killed-cache-left-no-mark.md).

**How it showed.** Downloads that the kill cut off were missing from an exact, unmarked answer.

**Cause.** Each worker of such a Squid leaks 6 kB for every question. So it is asked only every four minutes, and never for its open requests.

**Fix.** The keeper watches that Squid's processes, and writes a `cutoff` line for each death. A worker has died if its master has started another. The master has died if it has left its shared memory behind, which a stop removes with or without the unit. The keeper looks as soon as the master ends, since the next start replaces that memory.

| Other option | Why not |
| --- | --- |
| A list every four minutes | It doubles the leak, and misses nearly every download. |
| A mark for each run that ends without the unit's last question | It marks each plain stop outside the unit, and misses one worker's death. |
| `cache.log` | The keeper may not read it, and a setting can silence it. |

**Test.** `deploy.TestAKillOfSquidWithSeveralWorkersLeavesTheCountersPartlyCounted`, on the real Squid, with a plain stop as its control. It replaces a test whose mock of the manager had no processes.

**Cost.** The keeper reads one small file of `/proc` for each worker, each second. The kill of an idle Squid is marked too.
