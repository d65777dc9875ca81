# Bug 4454: old halves spoilt new packets

**How it showed.** On `udp-split`, past losses came again whenever the halves' number wrapped: about 600 repairs on a clean link. There are now none. No answer was wrong.

**Found by** a model testing links on the kernel's own networking.

**Cause.** A half whose other was lost stayed until 4,096 more were, and was joined to the next half with its number.

**Fix.** A half is dropped within 3 to 9 s.

**Test.** `link.TestAnOldHalfIsNotJoinedToANewOneWithItsNumber`.

**Cost, and what is left.** Each half reads the clock. Whole packets are not touched.
