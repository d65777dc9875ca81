# Bug 1262: a killed worker took its buffer

**How it showed.** `buffered-worker-killed`: nginx's workers were killed with 300 lines in their buffers, and the answer was exact without them.

**Found by** a model testing logs.

**Cause.** A buffer only delayed catching up.

**Fix.** The follower of a buffered log reads nginx's error log, and a worker that exited on a signal is a gap from one flush before. To watch the workers would not tell a kill from a reload.

**Test.** `ship.TestAWorkerThatDiesWithItsBufferIsOneGap` and `setup.TestAKilledWorkerIsFoundOnlyForALogThatItBuffers`.

**Cost, and what is left.** Nothing shows it if the master is killed too, or the error log cannot be read (1257).
