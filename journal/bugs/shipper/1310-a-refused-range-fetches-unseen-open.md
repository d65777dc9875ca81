# Bug 1310: a refused range fetches unseen (open)

**How it showed.** nginx answered 416 to a range beyond the end of an object of 1 MB that it lacked. It had read 3,724 bytes of the reply with its headers, and hung up. `bytes_missed` was 0, with no mark.

**Found by** a model trying leads with real caches.

**Cause.** nginx logs 0 as `$upstream_response_length`, and cannot know what was on its way.

**Fix.** None, and no code was tried. `$upstream_bytes_received` has the headers too, and lacks the same unread bytes. A mark would let any visitor make `bytes_missed` partly counted.

**Test.** `accesslog.TestARefusedRangeCountsWhatNginxFetched`, which is expected to fail.
