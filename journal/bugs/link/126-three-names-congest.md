# Bug 126: three names could make the port seem congested

**How it showed.** Three branches with twelve silent connections each cut the port's capacity by 30% at one dropped packet, as [journal 161](../../checks/161-breaking-the-links.md) had feared. While the port seems congested, no link is tested or called slowed.

**Found by** the reading in [journal 161](../../checks/161-breaking-the-links.md).

**Cause.** A coordinator counted connections in trouble, and took them for links.

**Fix.** It counts names.

**Test.** `TestAFewNamesCannotMakeThePortSeemCongested`.

**Cost.** None.
