# Bug 66: a minute of wrong time locked branches out for weeks

**How it showed.** With every clock two months fast, a branch renewed. Once the clocks were right its certificate had not begun, and it was refused.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** The branch saw no reason to renew, and a coordinator would not have renewed a certificate from the future.

**Fix.** Such a certificate is due at once, and a coordinator checks it as of its start, just as it checks an expired one as of its end.

**Test.** `TestABranchThatRenewedWhileTheFleetsClockWasFastComesBack`.

**Cost.** A running branch may take a minute to notice. One whose own clock is slow by more than a week tries to renew about twice a minute, and warns of it.
