# Bug 1010: a list that could not end filled the links, and emptied the answer

**How it showed.** In bugs [1000](1000-a-list-on-a-guess.md) to 1002, each wrong estimate cost a minute of every link, and the answer then had hardly a row.

**Found by** a model mending those.

**Cause.** A long reply was ended once its first piece told its size, but not if it had pages. And a list of everything took the place of the names, so what the reports had proven went with it.

**Fix.** Ids are hashes, so a first page tells the size of the whole list, and the same rule now ends it. If any branch has not finished its list, the verdict has the names too.

**Test.** `schedule.TestAListThatIsFarLongerThanExpectedEndsAtItsFirstPages` and `plan.TestAListThatFailsTakesNothingFromWhatWasProven`.
