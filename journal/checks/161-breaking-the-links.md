# Breaking the new links

## The problem

`internal/link` was rewritten, and only its authors had read it. It must keep four promises: one certificate cannot throttle the fleet; a stranger cannot take or end
a connection; a branch works behind a tunnel of 1,280 bytes, a stale NAT mapping and IPv6 alone; and renewing a certificate ends no call.

Someone who had not seen the code read it against those, and wrote a test for each doubt. Rates, their tests and the share were being changed meanwhile, and were only played against.

## What was found

| What broke | Measured | The rule now |
| --- | --- | --- |
| A stranger who copies packets and relays a challenge took the connection as soon as one packet was lost | taken within the hour, at 5% loss | A connection moves only while what it sends goes unanswered |
| It then kept the connection, since the branch's own packets came second | a call was still open after 10 s | While that is so, a packet that is not new draws a challenge too |
| One recorded packet, replayed from the old address, kept a moved branch from being followed | likewise | The same rule |
| A stranger's "unknown connection" during a cut ended the calls that would have outlasted it | 1 cut in 31 | A replaced connection gets 1.1 s to speak again |
| One dropped packet of rubbish cut the port's capacity by 30%, and could do so each second, down to a tenth | 100,000 to 70,000 packets a second | Drops count only while a tenth of the links, and at least 32, are in trouble |
| A name that connected too often was admitted and then closed, which freed its handshake's slot | 1,000 of 1,000 admitted | It is refused, so the limits on strangers hold for it |
| A name could gather replaced connections by keeping a call open on each. Each has a say in whether the port is congested | 12 of 12 stayed open | At most four |
| A revocation did not reach a replaced connection | its call stayed open | It does |
| A renewal ended no call, but dropped the pins, so a question between two rounds lost the branch | 330 of 34,807 answers incomplete; now 0 of 35,055 | Pins belong to the coordinator's process, which the hello names |
| A call could choose a connection just before a renewal retired it | by reading; no test | The branch's lock is held until the call is open |
| Joining and renewing tried only a name's IPv4 address, so a site with IPv6 alone would have been cut off at expiry | timed out | Each address is tried |
| On a machine without 127.0.0.1, Go opened every socket for IPv4 alone | no branch connected | Sockets ask for IPv6 by name |

The renewals were of three real branches, about 130 in 25 s, under eight askers of `plan=tput`.

## Choices

**Moves.** The old rule moved a connection when the old address had been quiet for a round trip. An idle link is always that quiet. Starting the wait at the response
would have needed two losses instead of one, which a day of packets supplies. Whether our own packets are acknowledged is the one thing that a stranger who can drop nothing cannot change.
A move now waits for two round trips and a second without an answer. A branch that has moved has usually gone that long before it speaks.

**The port.** Deleting the cut was the other choice. It stays because a host that is too small shows in nothing else.

**Pins.** The coordinator could have kept the old connection for later rounds, but would have had to know which connection holds each pin.
Handing pins to any new connection is wrong, since a restarted coordinator uses the same numbers again.

## What held

- A branch that lies at random in every frame and acknowledgement, in 1,000 histories: no panic, no figure out of range, nothing sent beyond the roster's rate, nothing left behind.
- Three coordinators on a link that loses, repeats, reorders and replays packets and is cut, in 1,000 histories of 60 calls: each ended once with its own bytes, and none was served twice.
  Both are in `protocol/hostile_test.go`, where `-hostile` sets the number. **Every defect was found by reading or by running real processes, and none at random.**
- The worst pattern of missing shards costs the coordinator 11 µs a packet.
- By reading: no nonce is used twice, and a branch whose packet numbers wrap round harms only its own connection.
- Real processes in a namespace with IPv6 alone and packets of 1,280 bytes: a branch joined, and k = 1,000 was exact before and after the coordinator was killed, with no fragments.

The first version of the liar's test passed when a caller believed a hundred times the roster's rate. It now checks the figures themselves.

## What is left

- A stranger who relays packets while the link is cut carries the connection until it stops relaying. With two addresses of its own it could probably then keep the branch's address from being challenged, until the connection times out and is dialled again.
- A flood that really fills the port or its readers slows everyone. That is for a firewall.
- One name's twelve connections cannot make the port seem congested, but three names' can in a fleet of under about 70 (mended since: [bug 126](../bugs/link/126-three-names-congest.md)).
- At a port set below 16 Mb/s, a name that connects twice a second can put off other branches' first tests.
- After a NAT's mapping has gone stale a branch needs about 25 s, by the code: 20 to give up, and 5 for a dial from the old port.
