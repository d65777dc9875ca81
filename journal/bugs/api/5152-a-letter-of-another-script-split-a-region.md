# Bug 5152: a letter of another script split a region

**Found by** the model that fixed [2762](2762-a-label-that-only-looked-the-same.md), as its limit.

**How it showed.** One shop's region was "North" with a Cyrillic o. An answer about North was exact without it.

**Cause.** Labels were compared without regard to case, spacing and encoding, but letters of two scripts stayed apart.

**Fix.** The Cyrillic and Greek letters whose capitals look like Latin ones are compared as those. Accents still count, since a person can see them, and Munster and Münster are two places.

**Test.** `textfile.TestFoldJoinsOnlyNamesThatLookAlike`.

**Cost.** Two names in different scripts that look the same in capitals are one.
