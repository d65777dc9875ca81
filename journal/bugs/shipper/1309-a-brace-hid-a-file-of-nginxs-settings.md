# Bug 1309: a brace hid a file of nginx's settings

**How it showed.** After `return 200 a}b;`, or `local t = {};` in a block of Lua, the whole file could not be parsed, so its bypasses, buffers and includes were unseen. `a}#b;` hid the rest of its line with no error. `nginx -t` takes them all.

**Found by** a model testing the shipper, as a lead.

**Cause.** crossplane's lexer ends a word at `}`, which nginx does not, and reads Lua as directives.

**Fix.** Both readers of the settings first part the text by nginx's rules. They quote a word that has a `}`, and empty each block of Lua. crossplane's own lexer of Lua had been tried, and knows no comments (bug 1308).

**Test.** `setup.TestNoSpellingHidesALaterBypass` and `TestNoSpellingHidesALaterBuffer`.

**Cost.** One more pass over the settings at each look.
