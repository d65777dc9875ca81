# Bug 2164: A client does not wait for a restart (open)

**How it showed.** With its only coordinator down, `treetop top` fails in 0.03 s, as `4b159d91` does. The manual says that a client keeps trying for 15 s.

**Found by** a model testing the clients.

**Cause.** The client bears only with servers that are busy, not ready or silent, as `Config.Patience` says.

**Tried.** No fix was built. A restart looks like a server that is not running, and `client.TestFailOver` demands that such a one is reported with no wait.

**Test.** `client.TestAQuestionOutlastsARestartOfItsOnlyCoordinator` is expected to fail.

**Cost, and what is left.** The caller gets an error, and no wrong answer.
