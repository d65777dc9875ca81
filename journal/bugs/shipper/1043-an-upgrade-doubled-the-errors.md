# Bug 1043: an upgrade doubled the errors

**How it showed.** `upgrade-doubles-errors`: a fleet that counted `errors_4xx` with a producer of its own got an exact 30 for 20.

**Found by** a model trying the known limits.

**Cause.** The upgraded shipper took up the new default counters.

**Fix.** A converted outbox asks once whether the branch had them before its own last batch, and if so leaves them out. The last batch is the limit, so that two shippers that are upgraded together do not give way to each other.

**Test.** `ship.TestAConvertedOutboxLeavesErrorsToTheProducerThatHadThem`.

**Cost, and what is left.** An outbox that 0.1.0 has converted goes on as it does.
