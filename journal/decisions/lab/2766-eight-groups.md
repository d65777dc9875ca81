# Eight groups of packages

**The problem.** `internal` had 43 folders side by side, and did not show the three daemons.

**What we did.** One commit, made by a script, moved them into `ship`, `branch`, `coordinator`, `core`, `transport`, `cli`, `sys` and `lab`. It changed about 2,700 lines and no logic.
Six imports then crossed between the groups the wrong way:

| Import | Cut |
| --- | --- |
| `branch` to `roster` | Marks and progress are in `core/branchmark`. |
| `coordinator` to `store` | `sys/datafolder` says whose a folder is. It looks at the disk, so it is not in `core`. |
| `coordinator` to `accesslog` | `item.CheckParams`. |
| `enrol` to `roster` and `fleetstate` | The coordinator's side is `coordinator/desk`. |
| `report` to `client` | `core/missing` has the three types, and `client` has aliases. |
| `client` to `adminsocket` | That is in `sys`. |

`lint.TestGroupsImportOnlyTheirGroups` keeps it so. `cli` may import `ship`, since the doctor reads logs and spools.

**Names that we did not take.** A package `mark` would be hidden by the many variables of that name, and `watermark` already means the synced end of a branch's log.

**What went wrong.** The tables of mutations and of planted bugs name files and quote source, so the script had to rewrite those too. The test script started the packages that are late in the alphabet first, and now names the slowest.

**Not done yet.** The tests of marks are still in `roster`, whose ledger they use. Types that share a word keep their names, and neither `store` nor the caches' code has been split.
