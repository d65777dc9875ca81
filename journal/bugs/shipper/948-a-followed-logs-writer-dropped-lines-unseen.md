# Bug 948: a followed log's writer dropped lines unseen

**How it showed.** Exact answers lacked what Varnish served while `varnishncsa` was dead (`followed-varnishncsa-killed`), and what Squid dropped while its daemon stalled (`squid-daemon-drops-unseen`).

**Found by** a model testing upgraded shops under systemd.

**Cause.** Only Squid's daemon was watched, and its staying the same was taken for proof.

**Fix.** A change or absence of `varnishncsa` is a gap. So is Squid's warning in `cache.log`, and the 30 s in which it does not repeat that.

**Test.** `deploy.TestARestartOfAFollowedVarnishncsaIsAGap`, `ship.TestAWarningOfDroppedLinesIsAGap` and `setup.TestAWarningOfSquidsIsFoundAcrossARotation`.

**Cost, and what is left.** A reboot is now a gap for a followed Varnish, as for Squid. The gap stays even if a move then recovers those requests from the ring. Still unseen: a `varnishncsa` that is overrun, or slow to find a restarted Varnish, and drops at a Squid whose `cache.log` cannot be read. The spool has none of these.
