# Bug 1031: some caveats were only in the JSON

**How it showed.** `earlier-window-unmarked`, `never-counted-looks-quiet`: CSV and Prometheus gave 0 for what had not been counted.

**Found by** a model testing the clients.

**Cause.** Each output picked its caveats by hand. The earlier window also lacked `bytes_served`, and a group did not say that it had never counted.

**Fix.** They have columns and series. `Earlier.Traffic` takes the upper bound from a figure that was not counted, and a group with `nothing_counted` has no figures.

**Test.** `coordinator.TestEveryCaveatReachesEveryOutput` fails for any new field that an output leaves out. `TestAGroupThatHasNeverCountedIsNoQuietOne`.
