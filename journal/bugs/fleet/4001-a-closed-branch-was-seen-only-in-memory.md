# Bug 4001: only one coordinator's memory knew that a closed branch had been heard

**Found by** a model testing standby coordinators, and one following its leads.

**How it showed.** A closed shop that was still on reached only the standby, or was heard just before a restart. An answer left it out as closed, and was exact without 1,000 requests that it had acknowledged.

**Cause.** A question leaves a closed branch out unless its mark's `Seen` is in the window. `Seen` alone was stored once a minute, and not at a stop.

**Fix.** The `Seen` of a branch that is closed is stored like progress: at once, and before any answer leaves. A stop stores that of every branch. A standby also sends, with each forwarded request, when it last heard the closed branches, which covers the moment before the store has it.

**Tests.** `TestWhenABranchWasSeenIsStoredAtOnceIfItIsClosedAndElseAtAStop`, and the condition "closed, and heard by the asked coordinator" of `TestEveryKindOfQuestionKeepsEveryRule`.

**Cost.** A closed branch that is connected has its shard of marks written as often as one that is counting.
