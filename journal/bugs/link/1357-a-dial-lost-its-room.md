# Bug 1357: a restarted branch's dial hung for 20 s

**How it showed.** With three busy coordinators, a restarted branch reached one or two at once. Another dial hung for 5 s, or for 20 s with "neither admitted nor refused".

**Found by** a model testing the core, over IPv6. Its logs are gone, so we cannot be sure that it had this cause.

**Cause.** Several dials begin on the same room in the share. Once one had connected, the branch dropped the others' packets for lack of room, and QUIC backed off.

**Fix.** A dial that has been answered may send 4 KB more, whatever the room. They are still charged.

**Numbers.** We ran 240 histories with restarts on the tests' model of a full link, with three coordinators, at 128 to 2,000 Kb/s, and 0 or 5% loss. The model has IPv4. Before the fix they dropped over 600 packets of dials.

| | Dials that failed | Of those, after 20 s | Longest until the last connection | Most of a link |
| --- | --- | --- | --- | --- |
| Before | 3 | 1 | 30.4 s | 48.0% |
| After | 1 | 0 | 23.6 s | 48.4% |

The time that is left is a wait for room before a dial begins.

**Test.** `link.TestAnAnsweredDialEndsThoughItsRoomIsGone`.
