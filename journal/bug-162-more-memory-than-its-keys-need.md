# Bug 162: a small store holds more memory than its keys account for

**How it showed.** `TestWholeLives` allows a store 128 KiB and 80 bytes for each key. With `-life 1193 -lives 1 -days 60` it held 192 KB for 406 keys, where 164 KB is allowed. Lives 1112 and 1144 fail too. No answer was wrong.

**Cause.** Two things that do not follow the keys outgrow the fixed allowance. In life 1193 the tallies, which remember recent questions, took 108 KB, 91 KB of it reached through their windows.
In lives 1112 and 1144 the tallies took 60 and 29 KB, and the history's digests and the producer's about 34 and 37 KB, which the test counts twice because two manifests share them.
Both have limits of their own: 20 MiB for the tallies, and 16,384 digests in each trail.

**Still open.** It was traced, and no fix was tried. Either the tallies and the trails must shrink with a small store, or the bound must give each its own term.

**Test.** `store.TestASmallStoreThatIsAskedManyWindowsKeepsToItsMemory`, which is marked.

**Cost.** None so far.
