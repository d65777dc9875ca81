# Bug 2423: a starved set-up chased the end of Varnish's ring

**How it showed.** Under the race detector, on three cores with six busy loops and twelve tests, two moves of a busy Varnish had not ended after eight minutes. A plain build was not seen to do that.

**Found by** a model hunting for tests that fail now and then.

**Cause.** To find the ring's end, the set-up parsed every transaction, more slowly than Varnish added them. One move never reached the end. The other did so only once the ring was full, and was then overrun as it sought the old log's last request.

**Fix.** It steps over the batches to find the end. To find a request, it reads only their ids and times. For 10,000 requests those take 2 and 9 ms of CPU, where each took 150. Under the race detector they take 12 and 105 ms, where each took 600.
At first only the end was mended, but a full run had also lost its place during the search, and rightly made the move a gap. A move that is slower than the ring still does.

**Test.** `varnish.TestAStartAtTheRingsEndParsesNothingBeforeIt`. The search has `deploy.TestAMoveCountsEachRequestOnce`, which shows this bug only when starved.

**Cost.** None.
