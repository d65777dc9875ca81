# Bug 1353: some audit events lacked `who` or `from`

**How it showed.** The events `roster` and `settings` had no `from`, and a stranger's `refusal` no `who`.

**Found by** a model testing headquarters.

**Cause.** Each caller lists its own fields.

**Fix.** They have both. A stranger's `who` is empty, and the roster file's `from` is `file`.

**Test.** `enrol.TestEachAuditEventSaysWhoAndFromWhere`.
