# 3062. Slow links list all their items only if those are few

## The problem

Under a narrow prefix every branch listed up to 200 items, at 20 bytes each, and six keys or more, in the hope of one round. That was 20.6 of the 117 KB that a mean slow link sent in the fullest 20 s of a rush (2,400 stand-ins, seed 770113).
A second round often followed even so, since one branch of 2,400 had a few items too many.

## What we did

A link may list for as long as before, but at its spare rate: about 70 items on an idle link of 128 Kb/s, and fewer as it uses its credit. The slower half of the links send two keys, and eight times their even share of k.
Leaders and keys fell from 20.6 to 6.5 KB. The second rounds that replace them added 1 KB up and 1 to 3 down.

**It is a trade.** About one first-time question in ten now takes 1.4 s, where it took 0.9. No such question comes near 2.5 s on an idle link, and in a rush the bytes were what delayed the others.

## What lost

- **No keys at all from the slower half.** On 100 branches it doubled the rounds that fetch only keys, from 5 to 10 of 600 questions. Two keys brought that back to 5.
- **Short ids in lists** were not built. An exact value needs an id that no rogue can forge, or a syndrome for each item that no other list has, which is 8 bytes for two items in five. That halves a list at best, and the limit above cut two thirds.
- **Leaving out of the second round the branches that have listed all** saves their 300 bytes only until the view's next question.
