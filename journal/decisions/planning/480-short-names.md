# Names as short as a branch's items allow

## The problem

Names were a third of a slowest link's way down on the everyday benchmark (199 of 604 KB in three minutes), and 7 to 14 KB of each first-time large question.
We traced each question's bytes on that link by field. A name took 26 to 56 bits, since it was sized so that no branch of the whole fleet would take another item for it:
once in 128 first rounds, and once in 2^30 second rounds. Most second rounds were under narrow prefixes, where a branch has a few hundred items.

## Options

Bits for each of 2,000 names, Rice-coded, by arithmetic. The traces agree with the first row, and a test holds the last.

| | Among 5 million items | Among 2,000 |
| --- | --- | --- |
| as it was: first round, second round | 40, 64 | 32, 56 |
| sized by each branch's own items, with no recovery | 42, 65 | 30, 53 |
| with recovery, and always a whole fingerprint | 25 | 25 if salted |
| **with recovery, and a prefix as short as the items allow** | **25** | **14** |

Without recovery, nearly all of a name's bits buy the rarity of a mistake. With it, about one stranger in a large report is the cheapest.

- **Recovering a stranger's whole id** would have kept the old digest, at 32 bytes a stranger. Its 61-bit witness takes 16, and has the fingerprint, which is all that a ceiling needs.
- **Letting the third round mend a garbled report** saves only the difference between 2^−30 and 2^−7, and needs a list for one branch alone. Not built.
- **Leaving out the names that a branch does not hold** needs its set of keys at the centre. Not built.

## What had to be settled

- **A rogue chooses ids.** It can have thousands named that share a prefix with honest items. So the part of a name that makes strangers rare is a salted hash, in every width.
  The branch counts the pairs of an item and a name with one prefix, and sends syndromes for that many chances. Sureness then rests on the salt alone, and on no estimate.
- **Strangers last.** A view's later reports would each need the syndromes again. So the coordinator remembers each witness, and a branch sends syndromes only for names that were 0 in its base.
  If a name passes from one item to another between two reports, that report is garbled, which costs a round.
- **A branch may hold the item and a stranger.** It sends both whole. Flagging the name and taking the larger was wrong: under a narrow prefix the stranger is often the larger.
- **Short prefixes are dear to look up,** since the store's index has all keys. So a prefix has 18 bits or more, unless the selection is small enough to go through.
  A branch with keys on disk can do neither cheaply, and its histogram may leave out most of them. It says so, gets whole fingerprints, and is allowed ceilings by the budget.
- **A first round's salt is 0.** With one for each question, every branch that had once restarted would have names of its own to hash and sort.

## What it gains alone

`treetop lab sim --branches 80 --counters 1000000 --rate 200 --seed 1 load,operators=400,analysts=40,rushes=2m,for=3m`, on top of [481](481-sparing-the-slow-links.md).
Every answer was checked, and no report was garbled.

| A slowest link, KB | Before | After |
| --- | --- | --- |
| names, down | 200 | 84 |
| syndromes, up | 0 | 9 |
| all, down | 602 | 448 |

The p99 did not move (17 s) until the link stopped booking its second rate test. Both ways of the link must have room.

## Wrong guess

We first gave a question with `also` new names, with whole fingerprints, if its view had short ones. That resent them all. The branch now goes through the other counters' items too.
