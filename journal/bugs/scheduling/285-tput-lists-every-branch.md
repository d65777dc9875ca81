# Bug 285: with TPUT, one branch's tied keys get every branch listed

**How it showed.** One branch of three had 32,868 long keys of one value, above all others. With the `tput` plan, all three were listed as `over_budget`. The bounds held.
So a rogue can spoil more than its own counts, against P70. Only an administrator can choose that plan, which is there for measuring.

**Found by** a test with a rogue branch.

**Cause.** TPUT's last round sends every survivor to every branch, and at most 8 MB of keys. Tied keys all survive. If they do not fit, the round is not asked, so each branch lacks its part of the proof.

**Fix.** When the survivors do not fit, the plan counts whose they are. A survivor is that of the branch that gives most of its subtotal, or else is divided among its holders.
If at most half of the branches have over three quarters of the survivors, only those are listed, and the last round is asked without their keys. Counting holders alone was not enough: a rogue could raise the other branches' leaders.

If it takes more branches, the counts are too even for TPUT, and all are listed as before. A question whose survivors fit has the classic rounds.

**Tests.** `plan/tput_crowded_test.go`.

**Cost.** Such a question now takes its third round. The plan remembers who sent each value of over a quarter of τ.
