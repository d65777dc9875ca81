# Bug 1274: a boot inside a move of Varnish was no gap

**How it showed.** A move of a real Varnish was cut short after its reload. Varnish served 100 requests, and was restarted as at a boot. The move was then finished, and no gap covered them.

**Found by** a model testing the operator's tools, as a lead.

**Cause.** The move noted the logger's place as a running logger does, and a boot under one is no gap. Only the keeper's second look corrected that.

**Fix.** The note says that no logger is reading, until one does.

**Test.** `deploy.TestABootInsideAMoveOfVarnishIsAGap`.

**Cost.** Such a boot is a gap also if Varnish was idle.
