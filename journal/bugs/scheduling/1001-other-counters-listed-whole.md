# Bug 1001: a question with other counters listed every key

**How it showed.** In the case `also-lists-every-key`, 1,000 of 100,000 keys had errors. With `also=requests` all four branches were `late` after 63 s.

**Found by** a model testing the core of a question.

**Cause.** The same supposition as in [bug 1000](1000-a-list-on-a-guess.md) chose a list. It was sized by the ranked counter, but has the items of all counters.

**Fix.** A question with other counters takes ceilings and opens the survivors, which brings only items of the ranked counter. It lists everything only if no opening can end the proof. Having branches count the other counters' items was not chosen: that costs a scan for each, in every question.

**Test.** `plan.TestOtherCountersAreNotListedWhole`.

**Cost.** On flat counts such a question fetches the keys of all survivors, and not only the winners'.
