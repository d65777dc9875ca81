# Bug 130 (open): bursts at all coordinators at once make healthy branches late

## How it showed

Two hundred cold questions came at once to three coordinators. Of the 26 that were admitted, 4 listed healthy branches as `late` after 69 s.

## The cause

Each coordinator prices the links by the share that it has while the others are idle, and loses part of that when they ask too.

## What was tried

The changes for [bug 77](bug-77-healthy-branches-late-in-a-burst.md) were enough for every other burst that was tried. The next step is to admit by the share that is left when all ask, which the link does not report yet.

## The test

`TestBurstsAtAllCoordinatorsAtOnceMakeNoHealthyBranchLate`, marked as expected to fail.

## The cost

None. The answers are marked incomplete, and their bounds hold.
