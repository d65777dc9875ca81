# Bug 128: a rogue that claimed a slow link had questions refused

## How it showed

In a fleet of under 50 branches, one branch that reported a very low rate or share had most of a dashboard refused.

**Found by** a developer who was making or attacking the fixes in this area. Which one was not recorded.

## The cause

A job's cost is that of its slowest links, leaving out one in fifty. Under 50 none is left out.

## The fix

Costs believe a link to be as slow as the second slowest, or half as fast as the roster says, but no slower. If it really is slower, the drag shows that ([bug 129](129-costs-that-are-too-low.md)).

## The test

`TestARogueThatClaimsASlowLinkGetsNoQuestionRefusedInASmallFleet`.

## The cost

One honest link that is far slower than the roster says is underpriced in a first burst. Keep the roster true.
