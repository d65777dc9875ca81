# Bug 2762: a label that only looked the same left a branch out

**How it showed.** One shop's region had a no-break space. An answer about that region was exact without it.

**Found by** a model trying files as people save them.

**Cause.** Labels were compared without regard to case and to the encoding of accents, and nothing else.

**Fix.** The same function now also ignores the kind and amount of white space, invisible characters, the width of letters, and the kind of dash or quote.

**Test.** `textfile.TestFoldJoinsOnlyNamesThatLookAlike`.

Since [5152](5152-a-letter-of-another-script-split-a-region.md) it ignores the script of letters that look alike too.
