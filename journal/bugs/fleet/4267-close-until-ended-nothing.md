# Bug 4267: `close --until` did not end a closure that had begun

**Found by** a model testing the operator's tools.

**How it showed.** A shop was closed until further notice. `close --until T` printed that end and changed nothing, so after T `open=now` was exact without a shop that was trading.

**Cause.** A new closure only ever joined those that it touched.

**Fix.** A closure that spans the present gives the present one its end. One to come only joins, as before.

**Test.** `TestOnlyAClosureThatHasBegunTakesANewEnd`. The twin in `TestClosuresAgreeWithAFlagForEachHour` has the same rule.

**Cost.** Closing many shops until tomorrow also ends a longer closure of one of them. That shop is then asked, and missing.

**A first fix** joined the closures first and then set the end, and so erased a planned holiday that the new closure reached. A model testing the fix found that. The present closure is now ended first.
