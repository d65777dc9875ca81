# Bug 1141: a producer passed for another outbox of a shipper

**How it showed.** A branch listed a producer `nginx.requests` among the namesakes of the shipper `nginx`. A shipper answers that with a takeover and a gap. A Go `Producer` of such a name got 426, as an old shipper does.

**Found by** the model that fixed [bug 1131](1131-a-producer-ended-the-wait-for-a-shipper.md), looking for the same mistake.

**Cause.** Any eight letters after a dot looked like an outbox's random suffix.

**Fix.** The store records that a producer has sent counts without `Treetop-Lines` to format 8, which no shipper can, and such a one is no namesake. The client's updates have a user agent of their own.

**Still open.** A producer whose last batch was checkpointed by an earlier release stays a namesake until its next.

**Test.** `branch.TestAProducerWithANameLikeAShippersIsNoNamesake`.
