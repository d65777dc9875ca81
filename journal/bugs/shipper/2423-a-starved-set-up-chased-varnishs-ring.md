# Bug 2423: a starved set-up chased the end of Varnish's ring

**How it showed.** Under the race detector, on three cores with six busy loops and twelve tests, two moves of a busy Varnish had not ended after eight minutes. A plain build was not seen to do that.

**Found by** a model hunting for tests that fail now and then.

**Cause.** To find the ring's end, the set-up parsed every transaction, more slowly than Varnish added them. One move never reached the end. The other did so only once the ring was full, and was then overrun as it sought the old log's last request.

**Fix.** It steps over the batches and parses none. The later search is unchanged, so a set-up that starts it on a full ring and is slower than Varnish still waits for the traffic to fall.

**Test.** `varnish.TestAStartAtTheRingsEndParsesNothingBeforeIt`.

**Cost.** None.
