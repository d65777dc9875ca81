# Bug 1263: a varnishncsa with no -w was not seen

**How it showed.** `varnishncsa-unrecognised`: one that was started with `>> FILE` was killed, and the answer was exact without 300 requests.

**Found by** a model testing logs.

**Cause.** It was known only by its command.

**Fix.** It is also known by its standard output.

**Test.** `setup.TestAVarnishncsaIsKnownByItsOutput`.

**Cost, and what is left.** Only root, or the logger's own user, sees that (1257).
