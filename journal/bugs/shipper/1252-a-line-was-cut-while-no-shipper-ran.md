# Bug 1252: a line was cut while no shipper ran

**How it showed.** A log's disk filled while its shipper was stopped, and the last write was cut inside the line's time. The answer was exact without 301 requests. An import missed the same.

**Found by** a model reproducing the known issues.

**Cause.** The piece and the next line read as one line with an odd user's name. Only a shipper that had seen the file end there could tell.

**Fix.** A full disk cuts a write at the end of a page. In a backlog or an import, a line whose first fields begin again at a multiple of 4,096 bytes is a gap between its neighbours' times. To take every odd name for a cut would let any visitor cause gaps at will.

**Test.** `ship.TestALineThatAFullDiskCutsWhileNoShipperRunsIsAGap`, `e2e.TestAnImportNoticesALineThatAFullDiskCutBeforeItsRequest` and `accesslog.TestNoHonestLineIsTakenForCutAtAPage`.

**Cost, and what is left.** The search takes 0.3 ms for 4 MB. A visitor whose odd name falls on that very byte, while no shipper reads, causes a gap of a second or so. A cut between two lines, or one that leaves a valid address, has the bytes of honest traffic.
