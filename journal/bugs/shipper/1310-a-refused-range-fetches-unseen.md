# Bug 1310: a refused range fetches unseen

**How it showed.** nginx answered 416 to a range beyond the end of an object of 1 MB that it lacked. It had read 3,724 bytes of the reply with its headers, and hung up. `bytes_missed` was 0, with no mark.

**Found by** a model trying leads with real caches.

**Cause.** nginx logs 0 as `$upstream_response_length`, and cannot know what was on its way.

**Fix.** Such a line makes `bytes_missed` partly counted. So does a 412, which hangs up in the same way. No true figure exists at nginx: `$upstream_bytes_received` has the headers too, and lacks the bytes that were never read.

**Test.** `accesslog.TestARefusedRangeLeavesNginxsFetchPartlyCounted`.

**Cost.** A visitor can bring that mark about, though no gap. So can an origin's own 416 or 412 that has no body.
