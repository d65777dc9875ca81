# A report took what the store lacked for nothing

**How it showed.** Against a count of what was sent:

| Case | The report said |
| --- | --- |
| A shop was removed before any of its days in the month was stored, as on the first | `exact`, and named nobody, though `top` did |
| A disk died with none of its month's traffic stored, and the first batch came on a later day or hour | `stored`, with 9 of 2,028 bytes, as a late start |
| `misses` was added after a month was stored | 0 misses and a hit ratio of 100% at each shop that came from the store |

**The cause.** In each, the absence of a figure passed for 0.

**The fix.** The marks say who has left and who has had a loss, as they do for other answers. An entry marks every counter that the fleet does not have yet as left out.
A shop with no entry is whole only if a later month shows that it had no batch before, and it has lost none. That also keeps a new shop that is away from spoiling last year's month.

**Tests.** `test/e2e/months_doubts_test.go`, and `TestABranchWithNoEarlierBatchIsNewOnlyIfItHasLostNothing`.

**The cost.** A shop that was removed with nothing stored leaves each month up to its last contact incomplete, in every region, since its labels went with it.
