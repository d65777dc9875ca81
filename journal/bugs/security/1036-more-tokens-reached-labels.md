# Bug 1036: more tokens reached labels

**How it showed.** `tokens-in-labels`: five forms were whole in `/metrics/standing`.

**Found by** a model testing the clients.

**Cause.** A JSON Web Token had to follow a slash, `%3D` was no `=`, and a value ended at a slash.

**Fix.** `pathToken` finds all three, also in the name of a parameter.

**Test.** `coordinator.TestTokensStayOutOfLabels`.

**Cost, and what is left.** More harmless text is hashed, such as the rest of a path after `;w=640/`. A token of no known form that is a bare folder name still shows.
