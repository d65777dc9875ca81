# An import left most lines out of the other key spaces

**How it showed.** On reading the parallel parser. After an import of 100,000 lines, `top --of status --depth 1 --by requests` gave 14,189 for `200/`, where the log had 98,795, and said `EXACT`. Objects were right. No release has it.

**The cause.** A parser that reads a chunk on another core is made field by field. The fields that came with the spaces were not added there: whether to count them, and the names that `--fields` gives to a type, an origin or a fetch's time. So only one chunk in eight counted. A line with no keys looks like one of a release without spaces, so nothing was marked as partial.

**Why no test saw it.** The tests of the spaces had logs of one chunk, and the test of chunks compared only what a record had when it was written.

**Tests.** `TestChunksThatAreReadAtOnceGiveWhatTheyWouldInTurn` now has the spaces and `--fields`, and fails without either half of the fix. `TestLinesAreThoseOfOneParserWhateverRoomThereIsToKeepThem` holds a whole file against one parser.
