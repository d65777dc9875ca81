# Bug 4500: a restore forgot an accepted loss

**Found by** a model testing the operator's tools.

**How it showed.** A loss was accepted, and its shop went off. The lone coordinator came back on an older folder, and ranked a written-off key first, as certain. With only `fleet.db` restored the bounds went, but `written_off` no longer named the shop.

**Cause.** An acceptance was only in the marks and in `accepted.json`. Both are in the data folder, and the file had no periods.

**Fix.** The file has the written-off periods, and a start gives them back to the marks. A lone coordinator keeps a copy beside its note, which a restore leaves alone. No person is needed.

A stamp for each acceptance was weighed and not built: every such restore would need `accept-roster`, and the old reports would hold again after it. [4503](4503-an-accepted-loss-and-a-whole-machine.md) is what remains.

**Test.** `TestALoneCoordinatorThatGoesBackStillKnowsWhatWasWrittenOff`.

**Cost.** One more small synced file at each acceptance, and a second pass over the marks each second. Earlier builds ignore the new fields.
