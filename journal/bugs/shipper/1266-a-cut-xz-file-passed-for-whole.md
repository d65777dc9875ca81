# Bug 1266: a cut xz file passed for whole

**How it showed.** An xz file that ended in a block's header was read with no error, so its later lines were missing with no gap.

**Found by** a model testing what Treetop relies on.

**Cause.** The decoder takes an end there for the end of the stream.

**Fix.** The file must end with a stream's footer. An end inside any format's first header is an error too.

**Test.** `accesslog.TestNoArchiveThatIsCutShortPassesForWhole`.

**Cost, and what is left.** None.
