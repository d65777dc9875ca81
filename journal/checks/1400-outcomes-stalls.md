# 1400: what became of the leads on stalls, crashes and links

| Fault or lead | Outcome |
| --- | --- |
| A disk that hangs while a loss is saved stops every reply. | Fixed: bug 1400. |
| Any producer named `nginx.text` ends a starting branch's wait for the shipper `nginx`. | Fixed earlier, as reading shows: the branch uses `client.ShipperOf`, and hears only a log's batches. |
| A blocked log freezes a coordinator that rejects a reply. | Fixed: bug 1401. |
| A changed or unreadable spill of the undo log ends the branch. | Fixed: bug 1402. A spilled page that the system has evicted is still read back under the store's lock; to move that out was not tried. |
| A fault in Varnish's mapped ring ends its logger. | Not tried. By reading it is like a kill: the logger resumes at its saved place, or reports a gap. |
| A hung `varnishncsa` stops the logger. | Fixed: bug 1403. |
| A panic in a reply's reader, or in a branch's read, ends the node. | Fixed: bug 1404. One that may have changed shared state still does, on purpose. |
| The race detector cannot see the arrays outside the heap. | Fixed: bug 1405. |
| A missing branch has no bounds after the coordinator's disk has failed (bug 224). | Fixed for a damaged file and a full disk: bug 1406. Open for a disk that hangs. |
