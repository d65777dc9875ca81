# A missing branch counts at its newest report on the same keys

This choice no longer stands: see [bug 43](../../bugs/scheduling/043-the-newest-snapshot.md).

## The problem

A missing branch is to be bounded by its own newest report. But if many rows were in doubt, the plan [tried older ones](../planning/114-a-guess-that-names-no-winner.md#a-missing-branchs-newest-report-is-not-its-closest), even on the same keys.
Every answer was true for the snapshots that it named, but could leave out a large item that another answer on those keys had already shown.

## The options

    treetop lab sim --branches 200 --counters 50000 --rate 50 --seed 607 idle,for=2m load,operators=400,rushes=0s,dashboards=0,faults=0.01,for=5m

| Rows certain, % | Familiar, small | Familiar, large | First-time, small | First-time, large |
| --- | --- | --- | --- | --- |
| the closest report, as at `368bc46` | 99.8 | 97.9 | 96.8 | 97.8 |
| **the newest on the question's own keys, listings included; one on more keys only if there is none** | **99.8** | **94.7** | **96.8** | **93.8** |
| the newest on the same keys or more (`7e2507f`) | 84.4 | 78.4 | 51.9 | 43.5 |

We took the second. The last is the simplest to state, but cannot come near the target of 98%. The view of all keys is read every few seconds, so its report is nearly always
the newest. Its thresholds sum to about 0.3 of the τ of all keys, so with 1% of the branches away every rival may have 0.003 of that τ unseen. Under a prefix with a thousandth of the keys, that is most of τ.

## Why an older report cannot help the newest

Counters only grow, so an older report gives lower bounds at a newer snapshot. But it is the rivals' upper bounds that leave rows in doubt. An item is at most its older bound plus all that the branch has counted since.
Ten minutes after a listing, with counters a day old and 1% of the branches away, that is about 0.06 of the τ of all keys: twenty times the newer report's own bound. We did not build it.
