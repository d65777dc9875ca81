# Bug 1403: a hung `varnishncsa` stopped Varnish's logger for good

**How it showed.** By reading. The logger ran Varnish's tools with no deadline, and one of them with its signals blocked.

**Found by** a model reviewing the design.

**Cause.** Nothing ended the child.

**Fix.** Each tool is killed after 30 s. The logger then warns, and tries again from its saved place, as after any failure.

**Test.** `varnish.TestAHungToolIsKilled`.
