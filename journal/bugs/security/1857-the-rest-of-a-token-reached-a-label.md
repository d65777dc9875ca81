# Bug 1857: the rest of a token reached a label

**How it showed.** `/v/token=ab/SECRET/a.ts` was whole in `/metrics/standing`.

**Found by** a model testing clients and outputs.

**Cause.** Base64 has slashes, but only a value after `;name=` went on past one.

**Fix.** After a path's first value, also one after `%3D`, which a model testing this fix found missing, each name that starts with over 8 characters of base64 is hashed.

**Test.** `coordinator.TestTokensStayOutOfLabels`.

**Cost, and what is left.** So is a harmless one, as in `/w=640/thumbnails/`.
