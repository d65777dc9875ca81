# Bug 1004: 450,000 groups were too many

**How it showed.** In the case `too-few-groups-refused`, groups such as `shop.example/p/123/img/large/` were refused at under half of the stated million.

**Found by** a model testing a branch's store.

**Cause.** The tree also holds every directory above a group, here two more for each, and the limit counted those.

**Fix.** A selection that fills the tree with those moves to a flat tree, which has only its groups. Its later tables go there at once.

**Test.** `store.TestTheDirectoriesAboveGroupsDoNotGetThemRefused`.
