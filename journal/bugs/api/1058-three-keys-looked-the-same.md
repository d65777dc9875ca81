# Bug 1058: three keys looked the same

**How it showed.** Tables, CSV and the console did not spell out U+FE0F or U+2800.

**Found by** a model testing clients.

**Cause.** Unicode counts a variation selector as a mark and the blank Braille pattern as a symbol, so both passed as printable.

**Fix.** Both are spelt out.

**Test.** `display.TestKeysThatLookAlikeAreSpeltApart` and `console.TestTheConsoleSaysWhatTheCommandLineSays`.

**Cost, and what is left.** An emoji that has a selector shows it too.
