# Bug 123: a busy link keeps a low rate from a spoilt test (open)

**How it showed.** A link of 2 Mb/s was throttled during its first test. It was still rated at 128 Kb/s two minutes later, because small calls filled its share.

**Cause.** A long test waits until the link is quiet, since it may cost over half of an allowance.

**Fix.** We tried holding messages back for 20 s and then testing. On links whose roster really was too high, that took 55% of one link, and made a healthy call on another seem silent. It was taken back. The low rate costs only speed.

**Test.** The marked case of `TestAShortFaultAtTheFirstTestDoesNotLast`.

**Cost.** None.
