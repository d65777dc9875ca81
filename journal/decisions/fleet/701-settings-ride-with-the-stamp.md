# 701. The fleet's settings ride with the stamp

## The problem

A second coordinator said that it was ready with no branch connected, until every shop's flags were changed. `--drop-param` likewise had to be given at 2,400 shops, and nothing checked that they agreed.

## Options

None was measured: a change is about a hundred bytes for each branch.

| | |
| --- | --- |
| Each coordinator announces its own address | It does not know the address by which branches reach it, and nothing would ever remove one. |
| Flags at the coordinators | Two that disagree would flip a branch back and forth, and a change needs a restart. |
| A field in every request that names the version | It costs bytes on each call, for a change that comes once a year. |
| **A record in the fleet's store, sent with the hello and with each new stamp** | Kept. A change is stamped, so what already carries stamps to every branch carries it. |

A branch keeps the highest version, so a coordinator that has not yet read a change cannot undo it. Versions start from the time, so the first change after a lost store wins.
A branch always dials the coordinators of its own flags too: a mistyped address would otherwise need a visit to every shop.

Parameters are dropped by the shipper, and not by the branch. A batch's contents are compared when it is replayed, and must not depend on when it arrives.

## What is left

A new branch's shipper reads with no rule until the branch has first connected. If the store and all its copies are lost, `treetop settings` shows none while branches keep theirs.
