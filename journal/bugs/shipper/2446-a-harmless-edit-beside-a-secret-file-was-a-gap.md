# Bug 2446: A harmless edit beside a secret file was a gap

**How it showed.** A site had one root-only file, which included nothing. The only line of a readable file was commented out, and the branch had a gap until the next set-up.

**Found by** a model testing the operator's tools.

**Cause.** The fix of [2226](2226-a-file-behind-a-secret-one-changed-unseen.md) took any listed file that gave no directive for one behind the secret.

**Fix.** The parsers report each file that they open (2227). Root's list also marks the files that include nothing, and the keeper uses it only if it cannot read some other file.

**Test.** `setup.TestAChangeBesideASecretFileIsNoGap` and `TestASecretFileThatIncludesNothingHidesNoOther`.

**Cost.** The list has up to two lines for each file.
