# The journal

Each entry is one decision: the problem, the options and their numbers, what we chose, and what we guessed wrong.
An entry speaks of the code as it was then, sometimes in [words](../docs/internals/glossary.md) that have since changed. [The documents](../docs/internals/architecture.md) describe the present.

## Ten to read first

1. [02](decisions/planning/002-baseline.md): Why the published algorithm takes a minute on these links.
2. [05](decisions/proof/005-familiar.md): How a question that was asked before takes one round.
3. [08](decisions/planning/008-the-catalogue.md): How a new question usually does too.
4. [110](decisions/proof/110-the-proof-takes-nobodys-word.md): Why a mistake in planning cannot make an answer wrong.
5. [20](decisions/link/020-loss.md): Why no round waits for a lost packet.
6. [71](decisions/scheduling/071-the-coordinators-own-link.md): What broke first on real hosts: the coordinator's own line.
7. [140](decisions/scheduling/140-one-queue-and-evidence.md): Why only evidence may drop a branch.
8. [10](decisions/store/010-store.md): Why a branch keeps its rows in memory.
9. [30](decisions/fleet/030-marks.md): How a branch that has lost data is kept out of exact answers.
10. [60](checks/060-checking-from-outside.md): How the promises are checked from outside.

## By area

Each area has an index. Its last column marks an entry whose design or figures a later one replaced, in whole or in the part named.
[Checks](checks/README.md) has the results, the checks of the promises and the reviews.

| Area | Decisions | Bugs |
| --- | --- | --- |
| Starting points, and guessing the winners | [planning](decisions/planning/README.md) |  |
| The proof, and missing branches | [proof](decisions/proof/README.md) |  |
| Scheduling, and the coordinator at scale | [scheduling](decisions/scheduling/README.md) | [scheduling](bugs/scheduling/README.md) |
| Links | [link](decisions/link/README.md) | [link](bugs/link/README.md) |
| A branch's store and its producers | [store](decisions/store/README.md) | [store](bugs/store/README.md) |
| Windows and time | [time](decisions/time/README.md) | [time](bugs/time/README.md) |
| The roster, marks and etcd | [fleet](decisions/fleet/README.md) | [fleet](bugs/fleet/README.md) |
| Questions, answers and the console | [api](decisions/api/README.md) | [api](bugs/api/README.md) |
| Access logs | [shipper](decisions/shipper/README.md) | [shipper](bugs/shipper/README.md) |
| Security and rolling out | [security](decisions/security/README.md) | [security](bugs/security/README.md) |
| The lab | [lab](decisions/lab/README.md) | [lab](bugs/lab/README.md) |

## Bugs

Each entry says how a bug showed, who found it, what caused it, how it was fixed and which test shows it. [The known issues](../docs/reference/known-issues.md) are those that are still open, in whole or in part.

If a test that an entry names has since been taken out or replaced, the entry's last line says so. Entries in `checks` keep the names of their day.

Source comments cite decisions by number, and `knownbug.Open` cites bugs. Find decision 21 with `ls journal/decisions/*/021-* journal/checks/021-*`, and bug 21 with `ls journal/bugs/*/021-*`.
