# Bug 4272: an alert came ten minutes after its trouble had ended

**Found by** a model following the guide.

**How it showed.** 12 s of 502s fired `TreetopServerErrors` 11 minutes after the last.

**Cause.** Its series is a mean over 10 to 15 minutes, so a short spell outlasted a `for` of ten. `TreetopLinkFull` was the same.

**Fix.** Both wait two minutes. The mean already passes over what is too small to matter.

**Test.** `TestAnAlertOnTrafficComesSoonOrNever`, with Prometheus's own tool.

**Cost.** A spell that is heavy enough to lift the mean gives a ticket, however short.
