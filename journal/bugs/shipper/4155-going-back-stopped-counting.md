# Bug 4155: Going back stopped counting

**Found by** a model testing the operator's tools.

**How it showed.** A shop that followed the steps for a downgrade counted nothing afterwards.

**Cause.** The changelog has the spool removed, and no step set it up again.

**Fix.** The guide's third step does.

**Test.** `deploy.TestGoingBackSetsTheSpoolUpAgain`.

**Cost.** None. The time between the two commands is a gap, as before.
