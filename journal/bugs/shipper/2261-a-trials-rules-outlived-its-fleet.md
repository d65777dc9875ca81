# Bug 2261: a trial's rules outlived its fleet

**How it showed.** A shop went from a trial fleet with `drop-param=v` to a real one with an earlier `drop-param=token`, or with no settings. New lines still got the trial's rule, so objects merged and tokens stayed in keys, in exact answers.

**Found by** a model testing the operator's tools.

**Cause.** The outbox took rules only of a higher version than its own, whichever fleet that came from.

**Fix.** A branch tells a shipper the digest of its fleet's secret, which no rotation changes. The outbox keeps that with its rules, and drops them when it differs. Lines with a query then wait until the new fleet is heard. Rules that an earlier release kept have no digest, and give way once the branch knows its fleet's settings.

**Test.** `ship.TestRulesLastAsLongAsTheirFleet`.

**Cost.** An optional field in the state, which the earlier release ignores. Lines that were read before the shipper reached the new branch keep their keys, as after any change of the rules.
