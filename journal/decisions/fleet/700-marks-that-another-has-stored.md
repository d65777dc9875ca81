# 700. Marks that another coordinator has stored need no write

## The problem

With etcd's calls at about a second, [the promise check](../../checks/410-the-fourteenth-check.md) saw answers turn `unverified` with no fault at the store. Each write of marks is conditional on the last.
Its winner can write again at once, while a loser must read first. So a coordinator that writes without a pause always wins, and another gives up after 10 s.

Our first test of that passed on the old code. A loser whose marks stand still finds, after a read, that its records equal the store's, and has nothing to write.
In a real fleet its branches keep replying, so each try packs newer marks, and never equals the store. With that, and calls of 0.8 s, the old code failed.

## Options

| | |
| --- | --- |
| A key that claims the next turn | Not built. By our count a turn then takes five calls, so three coordinators would still pass 10 s, and a dead claimant needs a timeout. |
| Records of its own for each coordinator | Not built. Nothing conflicts, but a dead coordinator's old tips would be merged again for ever, and make branches `behind`. |
| **Keep what the first try had, and stop once a read shows all of it** | Kept. It changes no format, and costs nothing unless a write is lost. |

A save promises only that the store has the marks as they were at the call, and not who wrote them. The read that shows them also brings any revocation.

## What is left

It helps only where the winner hears from the same branches. It polls each every 5 s, but one that only the loser reaches can still leave answers `unverified` while etcd is that slow.
