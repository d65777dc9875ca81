# 2740: a lookup by path

**Problem.** A ranking could add up a path's keys, and nothing else could. Following the manual's incident in the demo, the first row had 24 MB and opened as empty.
A row of 1,000 requests opened a page of 100 and a drawer of 900 (bug 1050).

| Option | For | Against |
| --- | --- | --- |
| Two lookups, of the key and of the prefix `path?`, added by the asker | nothing new in the nodes | two snapshots of each branch, so the sum belongs to none |
| A new ask, in which the branch adds those two itself | no limit, and no memory for groups | a branch of the last release refuses it. Not built |
| The ordinary lookup of an id, in the selection by path whose prefix is the path | the table that ranks the row also looks it up, so they cannot differ. No change on the wire or at a branch | a home page is the prefix of its whole host |

**Chosen:** the last. `group=path` on an item or a history sets that selection, and a key with a query leads to its path.

**Cost,** on one branch whose keys each have a path of their own and a query. These are single runs on a busy machine, over loopback.

| Keys | A key | A path | The home page, first and second time | The branch's memory, before and after |
| --- | --- | --- | --- | --- |
| 900,000 | 2 ms | 13 ms | 0.58 s, 0.02 s | 136 MB, 206 MB |
| 1.2 million | 3 ms | 15 ms | 0.91 s, 0.09 s | 144 MB, 274 MB |
| 2.5 million | 3 ms | 20 ms | incomplete: "over a million groups" | 204 MB, 260 MB |

The last is the limit that a ranking by path already has, so a list without a depth has no row that cannot be opened. If home pages meet it, build the second option.

**The flag.** `treetop item --group` already took a label. A new flag would have left `--group path`, as typed for `top`, showing the bare key with no word. So `path` now means the same on all three commands, and the flag repeats for a label.

**Tests.** `e2e.TestALookupByPathAddsUpItsKeysAndNoOthers` holds rows, items, branches and histories against a plain sum. The lab's check already passed `ByPath` to some lookups, where it was ignored; its judge now adds up the path.
