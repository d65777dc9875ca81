# Bug 131 (open): replies bunch at the port

## How it showed

With 4,000 branches and a port of 25,000 packets a second, 5,300 packets come in 50 ms, where there is room for 1,250. Those that are dropped must be sent again.

## The cause

The farthest branches are asked first, so their replies come closer together than the calls left.

## What was tried

The test had been withdrawn ([journal 156](156-tests-that-were-loosened.md)), and is back. No fix was tried. Spacing calls by when their replies are due would add up to the port's time to every round.

## The test

`TestShortRepliesComeNoFasterThanThePortCarries`, marked as expected to fail.

## The cost

None.
