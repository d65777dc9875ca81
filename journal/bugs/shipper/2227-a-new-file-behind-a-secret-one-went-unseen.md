# Bug 2227: A new file behind a secret one went unseen

**How it showed.** In a test, a root-only file included a glob, and a new file in it bypassed the spool with no gap. A file that had no directive was not watched either.

**Found by** the model that mended 2226.

**Cause.** Root's list (2226) had only the files that held directives when the keeper started. The set-up went by the same files, so it accepted a secret file whose glob matched nothing yet.

**Fix.** The parsers of nginx's and Squid's settings report each file that they try and each glob that they follow, and the list has all of those. The keeper expands any that it did not follow itself, and a change to a match is a gap. The set-up refuses a secret file that hides any of them.

**Test.** `setup.TestANewFileBehindASecretOneIsAGap`, `TestAChangeBesideASecretFileIsNoGap` and `TestASetUpRefusesASecretFileWhoseGlobMatchesNothingYet`.

**Cost.** A harmless new file there is a gap too, until the keeper may read the secret one.
