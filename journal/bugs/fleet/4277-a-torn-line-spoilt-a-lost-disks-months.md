# Bug 4277: a torn line on a new machine spoilt every stored month

**Found by** a model testing decision 4050.

**How it showed.** A dead machine was replaced, and the first line of its new log was unreadable. Every stored month of that shop was incomplete from then on. An upgrade did the same with a gap from before it.

**Cause.** A gap before a log's first line has no start, so its revision touched all time. The new disk has nothing of those months, so no answer of it could end the doubt.

**Fix.** On a disk that has replaced another, such a gap touches only the time since the write-off. A line from before that was the old disk's to count, or to mark.

**Test.** `TestAGapWithNoStartRevisesNothingThatALostDiskCounted`.
