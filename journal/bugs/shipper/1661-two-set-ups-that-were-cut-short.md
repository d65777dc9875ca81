# Bug 1661: two set-ups that were cut short

**How it showed.** `killed-setup-silences-squids-log` gave an exact 20 for 120 requests. In `running-logger-blocks-rerun` the move could not be finished.

**Found by** a model testing the package's connectors.

| Cause | Fix |
| --- | --- |
| The set-up named the spool first, and Squid's implicit log only after its check. A kill between turned that log off. | The first write has both. |
| A second run did not stop a logger that somebody had started. | It does. If that has written lines, the move is a gap that counts nothing twice (1658). |

**Test.** `setup.TestSquidKeepsItsImplicitLogAtEveryStepOfASetUp` and `deploy.TestAMoveEndsThoughItsLoggerWasStartedByHand`.
