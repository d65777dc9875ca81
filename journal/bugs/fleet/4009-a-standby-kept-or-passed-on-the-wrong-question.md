# Bug 4009: a standby passed on a poor CSV report, and kept its first questions

**Found by** a model following the leads of other testers.

**How it showed.** A report in CSV lacked a shop that only the standby reached, while the same in JSON was exact. Questions in a standby's first 0.3 s waited 10 s and were incomplete, while later ones were forwarded.

**Cause.** The standby searched the reply for the JSON text of its status. A question chose its route before the first beat, and never again.

**Fix.** Coordinators exchange only JSON, with the status in a header, and the one that was asked writes the CSV. A starting coordinator gives up its questions once it hears another that can serve.

**Test.** `TestAQuestionAtAStartingCoordinatorMovesOnceAnotherIsHeard`, and "closed, and heard by the asked coordinator" in `TestEveryKindOfQuestionKeepsEveryRule`.

**Cost.** A standby decodes a report that it is to write as CSV.
