# Coming back sooner

## After a cut

When a third of a fleet's links returned after a minute, answers were exact 11.6 s later. A dial that nobody answers takes 5 s, and the pause after it up to 8.

| | |
| --- | --- |
| Pauses of 2.5 s | Not built. Each dead coordinator would take 12% of a slow link's share for ever. |
| **A ping each second of the pause** | 57 bytes with an id that nobody has. A coordinator already disowns such a packet, so it needs nothing new. |

The longest of 200 returns of a coordinator, in `TestABranchIsBackSoonAfterALongOutageOfItsCoordinator`, fell from **10.0 s to 1.9 s**.
Only a dial that drew no answer is followed by pings, so a refused branch backs off as before. An address that answers pings and not dials shortens one pause, and no more until it has missed a ping.

## After a restart

A new process waited, up to 20 s, until its link's last window had room for all its handshakes and much to spare. But messages always leave room for one handshake. So the first address in a branch's list is now dialled after 1.5 s, unless the window has a dial already.
On a full link of 128 Kb/s and 600 ms, the branch is connected within 3 s. Its other coordinators, and a crash loop, wait as before.

Three versions were wrong:

| | How it showed |
| --- | --- |
| The other dials did not count the earlier process's bytes, and the first connection had meanwhile used the room | 50.4% with five coordinators, in one run of several |
| They counted them against 128 Kb/s, before any coordinator had given the rate | After a fast link's first test, a restart waited 19 s. A test of a whole fleet found it. |
| No rest before the early dial | 50.2%, in one run of several. With 1.5 s the most in 280 was 49.9%. |

## Evidence of silence

A call's silence must last two round trips and 1.5 s, because one lost packet looks the same for a while. A call now also counts the packets whose answers are overdue. A request has a copy, and a branch now follows its first status with a second after 120 ms, so no single loss leaves two unanswered.

A cut shows two after a round trip and 0.3 to 0.45 s. At 1% loss none of 5,000 healthy calls showed two. A host that stalls still can, so the scheduler decides what the count is worth.
