# Trying to break the census, cells, runners-up, squeezed keys and rises

These changed what an exact answer rests on. A reader who wrote none of them tried to break them at `11e4bd05`.
That found no wrong answer, false bound, crash or blamed honest branch. It added two tests, and changed no other code.

## What was suspected

| Suspicion | Why it does not hold |
| --- | --- |
| A lifted report keeps its lower threshold once it is saved, coarsened or composed | The report's own cover is the plain one. Of the code that makes bounds, only `Sum` reads the other |
| A ceiling that lapses under a lift takes its cell's bound with it | A cell's items are at most that ceiling, and so at most the raised threshold |
| A single ceiling makes too many rows certain beside a lift | Its excess is taken above the raised threshold, so the lift stays with every rival |
| A branch raises its threshold after it has left out its quiet items | Those are under the higher threshold plus the lift too |
| A branch is held to a cell's ceiling, as if it had promised such an item | `Cover.Vague` spares all up to one level above the cap |
| Questions by rise that share a snapshot share its excesses | Each has a pin of its own |
| A permit of a dropped census reaches `Extend`, whose nil would crash the plan | A census is dropped only between enrolments, with every standing |

## What was run

| Check | Size | Wrong |
| --- | --- | --- |
| New: `TestLiftedReportsStayTrueInEveryLaterUse`, with `-lifted-fleets 1500` | 18,000 questions. Lifted reports stood for a missing branch 3,223 times, were offered by a lender 9,153 times, coarsened 2,416 times and saved at least 347 times. 20,604 had cells, and 9,960 other counters | 0 |
| New: `TestQueriesByRiseAgreeWithBruteForce`, with `-rising-fleets 1000` | 5,000 questions through real reports and lists, with branches lost, or full in either window. 2,535 were exact | 0 |
| Squeezed keys, at the tightest limit, with digit runs around 8 and 255 long; and again with one bit flipped, for crashes only. Not kept | 12,645 squeezed pages | 0 |
| `lab sim`, seeds 7121 to 7123, `scattered` and `compound`: windows, analysts, 3% failing, a killed region and coordinator | 1,923 answers. The census's coverage was not read | 0 |
| `lab bench` on real processes, seed 712, `scattered`: 4% killed, paused or cut; then a region and the coordinator killed and restarted | 129 answers to 150 questions. The census covered 99% of the keys until the coordinator was killed | 0 |

The fleets had `--branches 112 --counters 8000 --age 80m --links 32kbps/300ms`. Links so slow make a small fleet call for a census.
Each new test fails with a planted fault: a coarsened report that keeps the unlifted cover, and a rise whose lower bound ignores full branches.

## What the real run showed besides

- With 4% failing, five of 63 questions passed the asker's limit of 30 s. All came as one branch returned from a kill. The next ones waited up to 28 s for a reply of under 300 bytes on average, with that branch the slowest.
  It had used up its share before the restart, and its link is a quarter of the slowest reference link. The cause was not traced.
- Around the coordinator's restart, 13 of 84 questions failed and 3 were refused. It was the only coordinator. When the run ended, about 70 s later, the new census covered 26% of the keys.

## Not tried

Lifts together with compared windows or full branches were only read: neither rule looks at a cover. Rises were not run on real processes here, and no run had two coordinators.
