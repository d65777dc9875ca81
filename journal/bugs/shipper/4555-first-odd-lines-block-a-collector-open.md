# Bug 4555: odd lines can still block a collector before its log has settled

**Found by** a model testing the fix of bug 4352.

**How it shows.** A new outbox gets a first body of only doubted lines, or one that lacks a field that `--fields` names. It answers 503, and a sender that keeps its order sends nothing else. So it does after more than 2 doubted lines of an unusual shape in a row, or 20 with no request. Nothing is lost: the branch is `behind`, and answers name the flag.

**Cause.** Such lines look just like those of a format that needs a flag, and their text must not be stored (bug 4352). Counting them, as bug 4554 does with others, would lose the first lines of every log that does need one.

**Test.** `TestAVisitorsFirstLineBlocksNoSender`, which is expected to fail.
