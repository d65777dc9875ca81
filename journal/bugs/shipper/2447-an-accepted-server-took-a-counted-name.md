# Bug 2447: An accepted server took a counted name

**How it showed.** A server with its own log had been accepted. It gained the name of a counted server, which was deleted, and an exact answer had 5 requests for 35.

**Found by** a model testing the operator's tools.

**Cause.** Any one of a server's names excused all of them.

**Fix.** A whole server that passes requests on is accepted only if each of its names is.

**Test.** `setup.TestWhatWasAlwaysLeftOutIsNoGap`.

**Cost.** Any new name of such a server is a gap until the next set-up. A server that only serves files, or a location, may still gain names.
