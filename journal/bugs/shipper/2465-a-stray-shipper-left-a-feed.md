# Bug 2465: a stray shipper left a feed that never ended

**How it showed.** York's shipper was once started with another branch's `--server`, and was refused. That branch's own shipper had the same name and was healthy, but it stayed `not_fed` until `retire-feed`.

**Found by** a model testing the logs.

**Cause.** Since [bug 2260](2260-a-renamed-machine-replayed-another-shop.md), a shipper that stops for the branch's name reports a feed first, so that a renamed machine does not pass for a quiet one.

**Fix.** It reports none if another shipper keeps the branch fed under that name. To have the branch drop silent feeds was not chosen: that would also hide a second log whose shipper has died.

**Test.** `ship.TestAStrayShipperLeavesNoFeedAtABranchThatHasItsOwn`.

**Cost, and what is left.** A stray under a name of its own, or one that starts while the branch is down, still needs `retire-feed`. It looks just like a renamed machine's shipper.
