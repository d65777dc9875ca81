# Bug 285: with TPUT, one branch's tied keys get every branch listed

**How it showed.** One branch of three had 32,868 long keys of one value, above all others. With the `tput` plan, all three were listed as `over_budget`. The bounds held.
So a rogue can spoil more than its own counts, against P70. Only an administrator can choose that plan, which is there for measuring.

**Cause.** TPUT's last round sends every survivor to every branch, and at most 8 MB of keys. Tied keys all survive. If they do not fit, the round is not asked, so each branch lacks its part of the proof.

**Still open.** No fix was tried. One would have to tell whose survivors crowd out the rest, and leave that branch out, and the plan would then no longer be the classic one.

**Test.** `TestOneBranchsTiedKeysGetNoOtherListedByTPUT`.
