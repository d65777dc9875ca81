# Bug 210: a thief's connection outlasted a rotation

**How it showed.** The thief of `authority.key` went on speaking as a branch after `rotate --stolen`, at any coordinator that was not the first to get the new file.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

**Cause.** A coordinator ends a connection at a rotation if its certificate's issuer is not named after the new authority. The first coordinator to have that name tells it to anyone.
The thief could then make an issuer of that name under the old authority, and connect to a coordinator that still trusted the old.

**Fix.** A branch's certificate is valid only if its issuer is named after the authority that verifies it.

**Test.** `TestAThiefsConnectionDoesNotOutlastARotation`.

**Cost.** None. Every real issuer has such a name.
