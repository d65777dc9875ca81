# What the coordinator learns serves every question

## The problem

Each view started from nothing. A first-time top 100 took three rounds and 1.9 s at the median, a top 1,000 took 4 to 12 s, and their bytes were
what overloaded everything else ([the baseline](../../checks/082-the-baseline.md)). Most of those bytes were names: 16 bytes for each of several hundred items, down every link.
And on traffic whose leaders change, a familiar question found each newcomer only by failing to close its proof.

## What we chose

**The proof is its own package.** `internal/proof` turns bounds into a verdict, and nothing else can make one. `internal/plan` only guesses.
So everything below can be wrong, stale or lost, and cost nothing but time.

**A catalogue.** In the background each branch lists its largest items, the *i*-th fastest link a number in proportion to 1/*i*, and the keys are fetched once.
It is sorted by key, so a prefix is a range. A first-time question estimates its winners from the lists, names them, and splits the thresholds by
the branches' histograms. Its first round is then the round that a familiar question would have. A branch's listing also bounds it while it is away.

**Short names.** A name is the first few bytes of an id: enough that a stranger matches at some branch once in 512 first rounds. The branch sends a digest over the
*whole* ids that it matched, so a false match is noticed, and costs a round. No total rests on a short name.

**Newcomers.** Every four seconds a branch volunteers the items that grow far faster than its total. A view names those that might reach its cut before anyone asks.
This rides on the poll that keeps the marks fresh, so it adds no packet.

**Small branches list all they have** when that is cheaper than being sent the names. Under a narrow prefix that is most branches.

## The options, with numbers

`treetop lab sim --counters 50000 --rate 50 --seed 77 idle,for=90s load,operators=100,first=0.6,for=240s`: 2,400 branches of `mixed`, 107 small and 7 large
first-time questions. Each row changes one line of `internal/plan`. Waits are the median and the worst, in seconds.

| | Small | In one round | Large | 128 Kb/s links, up and down |
| --- | --- | --- | --- | --- |
| **as chosen** | **0.80, 2.6** | 64% | **1.6, 2.1** | 3.6%, 3.9% |
| no guess from the catalogue: always leaders first (`trusted` false) | 1.46, 3.2 | 4% | 2.2, 5.3 | 5.7%, 4.6% |
| always a guess, however thin the lists (`trusted` true) | 0.80, 2.6 | 64% | 2.0, 3.2 | 3.4%, 4.8% |
| whole ids as names (`nameBytes` 16) | 0.92, 3.2, and one refused | 63% | 2.0, 3.8 | 3.8%, 7.1% |

The catalogue halves the median. Short names halve what goes down the links. A guess from lists that do not reach the cut sends names for nothing, so a
question guesses only if an item at its cut would be on four lists. Commit 666a845 has our first version, which sent a thin guess *and* asked for full leaders
in case it failed. Those guesses failed nearly every time, and made the leaders late.

## Considered and not built

- **Ceilings shared between views.** A wider view's ceilings bound a prefix, but its thresholds are sized for a far larger τ, so the proof would not close.
  They are used only to bound a branch that is away.
- **Asking only scouts in the first round** ([04](004-scouts.md)). Once there is a catalogue, the scouts' lists are already here.
- **A proof that holds with high probability.** It would save the ceilings, and break promise 3.
- **Sending the second round on speculation.** It doubles the bytes of every question to save a round trip for a third of the first-time ones.

## Wrong guesses

- We expected names to fall by the full factor of three or four. Link use fell by less than half, because headers, copies and watches stay.
- We took a bulk load for a flash crowd: everything was rising. A branch whose total has grown by a quarter between two looks now volunteers nothing.
- We booked every difference as if each name had changed. With 5,400 names that is 16 KB for a reply of 150 bytes, and on `compound` it refused 9% of the
  familiar questions for want of memory and link time that they would never have used. A difference is now estimated from the branch's last one.

## What was still slow

Entries [85](085-crowds-and-first-rounds.md) and [86](../proof/086-questions-that-do-not-fit.md) take these up.

- **Thousands of keys nearly tied at the cut** (`crowded`), above all for a few regions. The cut then lies in the flat part of every branch's counts, and the
  thresholds must be so low that a slow link sends 70 to 90 KB of ceilings. Those questions take 5 to 10 s, and a burst of them is refused.
- **A τ smaller than the number of branches.** Thresholds are whole numbers that sum to less than τ, so most are 0 and those branches must send a ceiling for
  every item. That happens to `requests` in young counters at the lab's reduced rates (τ = 370 on `compound`), and the answer is `over_budget`.
  The view then keeps its old guess, and fails again in the same way until τ has grown.
- **Narrow prefixes whose items have counts of one or two.** Each new key enters the top k, and its key costs a second round.
