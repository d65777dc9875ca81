# Data without skew

## The problem

On `flat` data nothing exact beats shipping everything, and 12 billion ids fit in no coordinator. Yet with enough `wait` the answer must be exact,
in three rounds and bounded memory, even if a million keys tie for last place.

## What we chose

Lists come in id order, so an item's total is final once every branch has passed its id. The coordinator keeps the best few, and pauses a branch that
runs more than a page ahead. TPUT's second round, opening survivors and listing everything are all this one merge (`topk/listing.go`).

Round 2 lists ids and values, at 20 bytes an item, and round 3 fetches the winners' keys. If over 100,000 items tie at the cut, round 3 lists again with
keys instead. That is five times the bytes, but it needs no memory and decides any question, so it is also the way out of a plan that has gone wrong.

We considered fetching a long list by id range, a request for each page. It needs no streams, but from outside it is thousands of round trips.

A question over budget still runs a cheap second round. After the first there are only ids, and an answer needs keys.

## Wrong guesses

- **"Flat means that the plan wants over half of all counters as ceilings."** The planner picks the α that finishes soonest, and fast links make a low α look
  free. So k = 1,000 on `buried` looked flat, and the model listed everything in 124 s. Flatness is now judged at the highest α, and each ceiling is
  charged for (`61ece0e`).
- **"With a long wait, go straight to the list."** A top 3 that was exact in seconds without `wait` ran for 300 s with `wait=5m`. Ceilings cost a tenth of a
  list and often prove a small k. They are now tried whenever they would be without a wait (`5f8e8e4`).

## The wait that is quoted

An answer that is over budget names a wait, and asking again with it must give an exact answer. With skew it sometimes did not, and we
let the test accept a second quote. That was wrong. The quote guessed the survivors from the leaders, and a few leaders say little
about them: one case asked for 140 s and then for 4,177 s.

The true need cannot be known before the ceilings have been sent. But each survivor uses up a whole slack of the excess over the
thresholds, and the histograms give that excess. The quote now allows for that many.

| Quote | Too short, on small random fleets | `mixed`, 48 branches, k = 1,000, in the model: the proof takes 5 s |
| --- | --- | --- |
| survivors guessed from the leaders | 15 of 865 | 21 s |
| the most survivors, each key from the slowest link | 0 of 2,114 | 223 s |
| **the most survivors, keys shared out** | 0 of 3,133 | 136 s |

So on skewed data the quote is enough, but it can be 30 times the need. We prefer that, since a question returns as soon as it is
proven. The test again allows one quote. On flat data the cost is known, and the quote is 1.5 times it.

One miss remains. A `wait` is at most an hour, and by arithmetic a list of 5 million ids over a share of 128 Kb/s takes about five.
