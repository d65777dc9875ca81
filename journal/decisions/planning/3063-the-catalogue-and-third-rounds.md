# 3063. Why first-time questions took another round

We printed each survivor of the benchmark's first-time questions beside its estimate (`lab sim --stand-ins 48`, 2,400 branches, seed 770113).

| Cause | How we knew | What we did |
| --- | --- | --- |
| **The catalogue was shallow until after the rush.** | Its deep lists came with the full outlines, one counter at a time. That took 42 s for the first, so the second had none 70 s after the start. | The fastest tenth of the links are surveyed by themselves, for both counters at once. Both are ready after 25 to 33 s. |
| Two counters filled the same few links | The second counter's first catalogue came 1.4 s after the first's. On real links ten panels started without it. | Odd counters have their deepest lists on other links. On real links both now come in the same half second. |
| The deepest lists spent their time for keys on items that shorter ones have | by reading | The shortest of the deep lists are asked first. |
| **Two losers shared a fingerprint.** | A survivor was two items, at 0.39 and 0.15 of τ. Among 1,000 items near a top 1,000's cut and 4,000 below them, 24 bits give that a chance of a quarter. | A candidate counts with what has been seen of others under its fingerprint. |
| One huge object was most of a branch's bytes under a prefix | Shared items came out at 0.6 to 1.9 of their totals in one question, since a list's weight was its total. | The eight largest items count only as the ninth does. |
| A region's item was on only one or two lists | It was estimated at half of its total. | A second round names from 0.78 of the cut. A guess still misses some. |

Third rounds were 2 of 535 questions at first, 8 once [fewer names](3061-which-names-and-how-long.md) were sent, and then none. A real run had none among 716.
We did not run these changes one by one. The deep lists turned the top 500 under `/img/2/` and the top 1,000 under `/static/` into guesses.

## What is left

- A guess near the catalogue's reach takes two rounds, as leaders would. The worst opened 120 survivors, for 1.3 KB.
- A short window by bytes has winners that no count of all time shows. One such panel in six takes a second round.
- A deeper catalogue is bounded by the fastest links' share: a list of 50,000 takes 13 s in the background.

## Not done

**Starting the first survey before the slow links' tests have ended.** It cannot finish until they answer, so it would gain about half a second.
