# Bug 4275: an import straight after `treetop join` was refused

**Found by** a model following the guide.

**How it showed.** In a script it got "connection refused", and the next line, which starts the shipper, made the import impossible.

**Cause.** `join` returns before the branch listens, and the import gave up at its first call.

**Fix.** The command waits up to 15 s for a refused connection.

**Test.** `TestAnImportWaitsForABranchThatIsStarting`.

**Cost.** A wrong `--server` takes 15 s to fail.
