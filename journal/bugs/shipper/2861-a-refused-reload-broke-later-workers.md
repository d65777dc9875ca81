# Bug 2861: a refused reload broke later workers

**How it showed.** A reload that would have added or upgraded the module was refused for a busy port. A worker that the master then started in a killed one's place crashed at each request. If the reload would have taken the module away, that worker counted no fetch, with no mark.

**Found by** a model reading the module.

**Cause.** nginx builds its one chain of filters as it reads settings, and does not restore it if it then refuses them. The chain led into unloaded code, or lacked the module. Each upgrade of the module has a new file, so each is such a reload.

**Fix.** Each worker puts the filter in as it starts, and the master's chain never has it. With `master_process off` a refused reload still drops it, but there nginx 1.22 sent a line of its log to a client after any reload, with no module.

**Test.** `accesslog.TestAWorkerThatStartsAfterARefusedReloadCounts`.
