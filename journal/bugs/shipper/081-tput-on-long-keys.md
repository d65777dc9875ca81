# Bug 81: TPUT on long keys called a healthy branch unreachable

**How it showed.** With k = 10,000 and keys of 2,006 bytes, the branch failed: "a reply or page may have at most 16777216 bytes".

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

**Cause.** TPUT's first round fetches k leaders with their keys in one message. Its last round had room for only 8 MiB of keys, too.

**Fix.** Above k = 7,620 the leaders come as ids. The second round, which has pages, lists them again with their keys, and a branch that takes one back is refused.
The last round names a key of over 256 bytes by its id, in the new field `values_of_ids`.

Under the race detector the test then ran out of its minute on a busy machine, as did the older one on long keys. The store took a new buffer of 128 KiB for each key that it read, and now reuses a few.

**Tests.** `test/e2e/answers_tput_test.go`, and the two tests of TPUT in `plan/limits_test.go`.

**Cost.** A field on the wire. Above that k, TPUT moves an id and a value more for each leader. It may keep up to 64 MiB of the longest keys, where it kept 8.
