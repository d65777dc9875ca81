# Bug 45: a deleted token kept working

**How it showed.** A token still worked after its line was deleted, if another line did not parse or the file was gone. `treetop token` on a full disk left such a line.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** On any error the node kept the last good set of tokens.

**Fix.** Only the lines that the file holds now, and that parse, are in force. A start passes over bad lines too, if one is good. `treetop token` locks the file, and takes back a line that did not fit.

**Test.** `TestATokenWhoseLineIsGoneStopsWorkingWhateverElseIsWrongWithTheFile`, `TestATokenThatDoesNotFitTheDiskLeavesTheFileUsable` and `TestABadLineOrAShortAbsenceCostsNoOtherToken`.

**Cost.** While the file cannot be read, every token is refused.
