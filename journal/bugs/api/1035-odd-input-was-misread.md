# Bug 1035: odd input was misread

**How it showed.** `header-true-ignored`: `True` meant false. `where-label-in-two-cases`: a region was left out. `utf16-keys-merged`: two broken keys counted as one.

**Found by** a model testing the clients.

**Cause.** Headers were compared with `true`. Each spelling of a label was a condition of its own. The decoder of UTF-16 replaces what it cannot read, and has no strict mode.

**Fix.** `readMarks` parses or refuses, `Select` joins the spellings, and `wholeUTF16` refuses half a character.

**Test.** `e2e.TestAHeaderThatIsTrueOrFalseIsUnderstoodOrRefused`, the test of `Select`, and `textfile.TestUTF16IsReadWholeOrRefused`.
