# Bug 4460: a link that slowed behind a bucket was filled

**How it showed.** A link fell from 1,280 to 128 Kb/s behind a bucket of 5 KB. Treetop took 74 to 78% of it for as long as questions came, and all of it with 16 KB. It now takes 44%, from 30 s after the fall.

**Found by** a model testing links on the kernel's own networking.

**Cause.** A short test fits in the bucket, and so raised the rate again every few seconds. Nothing remembered that the last rise was followed by a fall.

**Fix.** If a branch's rate falls a fifth below what short tests have just shown, the fallen rate becomes the usual one. Only a long test raises that, and it empties any bucket and has room kept for it. One is due after a minute, and again after an hour.
The first try judged this at the fall itself. That would have kept a stall or the coordinator's own port from excusing the fall, so it is judged when the next short test is due. Longer short tests were not tried: they would need room of their own in the share.

**Test.** `protocol.TestTheShareHoldsOnALinkThatSlowsBehindABucket`, with 30 shapes. The sweep of 2,400 links with stalls gives the same figures as before.

**Cost, and what is left.** A link that is mended after the first long test keeps the lower rate for an hour or more, and on TCP until it is tested on UDP. The first seconds after a fall can still pass the share. [Bug 4458](4458-a-bucket-hides-a-low-rate-open.md) has two forms that remain.
