# Bug 1055: a rise took sixty minutes from fifteen

**How it showed.** The last 15 minutes, by rise against `1d`, gave an exact "nothing rose" for traffic that was up 165%.

**Found by** a model testing the console.

**Cause.** Branches keep only whole hours of yesterday, so the earlier window was widened, and a rise is a plain difference.

**Fix.** The coordinator refuses a rise whose earlier window would be widened, and says which windows will do. Scaling the earlier count was weighed again and not built: a rise is promised to be now less before, and the branches would have to scale by a ratio that is known only after their snapshots.

**Test.** `e2e.TestComparingWithYesterday`, which took an hour from half an hour and now waits for its last step, and `console.TestOnlyLikeWindowsGiveARiseOrAChange`. `lab check` fails an answer with unlike windows, and a refusal of windows within the last two hours.

**Cost, and what is left.** `last=1h&compare=1h&sort=rise` is refused too. An open window is still held against one that runs to the end of its step, up to five minutes more, which `length_ratio` and the table say. Ending both at the last whole step would hide the newest minutes of an incident.
