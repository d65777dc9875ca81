# One new shop stopped the refusal of an old window

**How it showed.** `top --since 2026-06-03 --until 2026-06-04 --widen=false` listed four of five shops as unreachable, and named no window that would do. The fifth had opened in December.

**The cause.** A window was refused only if nobody answered. A branch that began later keeps every edge of it, and a large fleet always has one.

**The fix.** If most refuse, only the answer of a branch that had counted by the window's end prevents the refusal.

**Test.** `TestAWindowThatOnlyANewShopKeepsIsRefused`.
