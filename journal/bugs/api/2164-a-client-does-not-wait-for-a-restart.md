# Bug 2164: A client did not wait for a restart

**How it showed.** With its only coordinator down, `treetop top` failed in 0.03 s, as `4b159d91` does. The manual says that a client keeps trying for 15 s.

**Found by** a model testing the clients.

**Cause.** The client bore only with servers that were busy, not ready or silent.

**Fix.** A question is also asked again if a connection finds no route, is refused, is reset or ends with no reply, or a proxy says 502. That lasts for its patience, but for 15 s at most, since `accept-loss --gaps` lists the branches with one of ten minutes.
The lack of a route was missed at first, as a model testing the fix showed with a machine that was down.
An unknown host or a bad certificate still fails at once, as does a shell's completion. The lab's askers turn these failures into final ones, so the judge and the benchmarks see each outage as before.

**Test.** `client.TestAQuestionOutlastsARestartOfItsOnlyCoordinator` and `TestALongPatienceIsNotSpentOnACoordinatorThatIsDown`.
The row `dead proxy` of `TestFailOver` demanded an error with no wait, against P177. It now demands the same error after 13 to 15.5 s, and a new row demands no wait for an unknown host.

**Cost, and what is left.** A wrong port in `--server` is reported after about 15 s. An answer whose body ends early is still not asked for again. An administrator's calls, such as `roster` and `invite`, are no questions: they pass over a coordinator that is down, and fail if all are.
