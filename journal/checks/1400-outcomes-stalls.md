# 1400: what became of the leads on stalls, crashes and links

| Fault or lead | Outcome |
| --- | --- |
| A disk that hangs while a loss is saved stops every reply. | Fixed: bug 1400. |
| Any producer named `nginx.text` ends a starting branch's wait for the shipper `nginx`. | Fixed earlier, as reading shows: the branch uses `client.ShipperOf`, and hears only a log's batches. |
| A blocked log freezes a coordinator that rejects a reply. | Fixed: bug 1401. |
