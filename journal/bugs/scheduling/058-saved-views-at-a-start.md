# Bug 58: a start loaded every saved view

## How it showed

A coordinator that had kept to `--memory` while it ran went far past it as it started. A host with only that much would kill it at every start.

**Found by** the readers and outside checks that listed the bugs of `368bc46`.

## The cause

A view that gives up its reports in memory keeps them in its file, and nothing was evicted while the files were read.

## The fix

The views give way after each file, by the rule that holds while the coordinator runs. The views of all keys are spared. It is not yet known which branches are away, so each view keeps its oldest reports. A `--memory` that was given now binds the garbage collector before the files are read.

## The test

`TestACoordinatorStartsWithinItsMemoryLimit`.

## The cost

After a start with more saved than fits, some questions fetch whole reports again, and a branch that is away may lack a bound in a little-used window.
