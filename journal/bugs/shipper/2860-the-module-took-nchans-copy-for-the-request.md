# Bug 2860: nginx's module took nchan's copy for the request

**How it showed.** With Debian's nchan and `nchan_authorize_request`, a subscriber's line was missing, or gave 140 TB as sent, and workers crashed. AddressSanitizer showed a use of freed memory.

**Found by** a model that ran the module beside Debian's other modules.

**Cause.** nchan makes a subrequest from a copy of the client's request. The copy has a pool of its own, and shares the modules' contexts. So the module put its record in the copy's pool, and the real request found it there after that was freed.

**Fix.** The module ignores a request that has no socket. To keep the record only among the pool's cleanups would have ended the crash too, but a copy would still have got lines, from text that it may outlive.

**Test.** `accesslog.TestARequestThatNchanCopiesHasItsOwnLine`.
