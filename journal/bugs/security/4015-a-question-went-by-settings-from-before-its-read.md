# Bug 4015: a question went by settings and labels from before its read of the store

**Found by** a model checking a record of requests against the promises.

**How it showed.** Just after `personal` was turned off at one coordinator, another still gave clients' addresses. From reading: `group` and `sources` could likewise refuse a new label, or group by one that had gone.

**Cause.** The setting and the labels were looked at before the store was read for the question, and not again.

**Fix.** A request is held against both again before its reply leaves, at each coordinator that it passes. One that cannot be read is read once more if the store has a change.

**Test.** `TestAQuestionGoesByTheSettingsAndLabelsThatWereJustConfirmed`.

**Cost.** With etcd, a question that gets 400 for its parameters costs one read of the store.
