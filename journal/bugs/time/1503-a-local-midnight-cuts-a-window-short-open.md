# Bug 1503: a local midnight cuts a window short (open)

**How it showed.** In India, `--since yesterday --until today` ends at 23:30, in the command line and the console. The answer shows that window, but P35 and the help say that widening moves an end only outwards.

**Found by** a model comparing the documents with each other.

**Cause.** Branches keep whole hours of UTC. `window.Resolve` rounds a local midnight down at both ends, so that days do not overlap.

**Fix.** None, and no code was tried. To round the end up would count one hour in the reports of two days, which the manual promises not to do. Both promises hold only if branches keep an edge at the local midnight, which changes what they store.

**Test.** `window.TestALocalMidnightIsWidenedOutwards`, which is expected to fail.
