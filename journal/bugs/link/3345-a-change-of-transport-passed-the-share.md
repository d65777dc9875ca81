# Bug 3345: a change of transport passed the share

**How it showed.** A busy link of 128 Kb/s that changed between UDP and TCP carried up to 51.9% of its way down.

**Found by** a model testing the links.

**Cause.** When its part changes, as in any renewal, a coordinator takes the branch's count of the way down for its account. That count lacked TCP's acknowledgements.

**Fix.** The branch counts a packet's headers down for each packet that it sends on a stream. The link now carries at most 48% down.

**Test.** `link.TestTheShareHoldsWhileABusyLinkChangesItsTransport`.
