# Bug 123: a busy link keeps a low rate from a spoilt test (open)

**How it showed.** A link of 2 Mb/s was throttled during its first test. It was still rated at 128 Kb/s two minutes later, because small calls filled its share.

**Cause.** A long test waits until the link is quiet, since it may cost over half of an allowance.

**Fix.** We tried holding messages back for 20 s and then testing. On links whose roster really was too high, that took 55% of one link, and made a healthy call on another seem silent. It was taken back. The low rate costs only speed.

A second try booked room for one more test, a minute after the first. The marked test then passed, and once [bug 225](bug-225-a-test-showed-too-much.md) was mended the share held too.
But the test fills the router's queue in the middle of a rush, and a healthy call was silent for 1.64 s, where 1.6 s is the limit. Silence is evidence against a branch, so that was taken back as well.
No gentler test is known: until over 64 KB have gone in a burst, a link that has recovered looks like a slow one with a full bucket ([bug 124](bug-124-the-first-test-drops-packets.md)).

**Test.** The marked case of `TestAShortFaultAtTheFirstTestDoesNotLast`.

**Cost.** None.
