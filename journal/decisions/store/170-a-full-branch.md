# A full branch

The answers have changed since: they are [incomplete, and have no row `(other)`](../../bugs/scheduling/060-flood-of-urls.md).

**The problem.** Nothing that a web client sends should stop a shipper. But a client that is served 20 million URLs filled the branch, which then refused every batch
with a new key. Batches go in order, so the keys that it had were no longer counted either. Reading the code showed a quicker way: 5 million URLs of 2 KB fill the 10 GB of disk that the guide allows.

We built only the last of these. The others each break something that can be seen without measuring.

| For a key that finds no room | Why it lost |
| --- | --- |
| Evict a small key, as Space-Saving does | It takes away acknowledged counts. The store also rests on counters that only rise. |
| Keep such keys on disk | The disk fills instead, and every first question must read them. |
| The shipper drops query strings once it is refused | Paths can be made up too, and a batch's number would no longer always mean the same. |
| Leave its lines out, and say so | The size of what is missing is then unknown, and so is every share. |
| One overflow key for each host | The client chooses the host, so those keys need a limit and an overflow key of their own. |
| One overflow key, for every producer | A program that was told 200 for `/new` would find an exact answer without it, which breaks the first and third promises. |
| **One overflow key, if the batch allows it** | One more header. |

So the shipper's batches say "count these keys, or `(other)` where there is no room", and an exact answer is still the true sum of what was acknowledged. Other programs get 507, as before.

**Saying so.** A key's total may now be too small, and a key may be absent. That is what [partly counted](../api/105-what-a-branch-has-counted.md) already means, so the store records such a batch as one that left its
counters out. JSON, tables, CSV, the console, histories and the metrics of standing questions all show it, and the wire is as it was. Only two sentences changed, which said that no key had any of such a counter, or more of it. The price is that the note does not give the cause, which the row
`(other)` and the warning `nearly_full` do, and that the hit ratio is withheld even for keys that were counted whole. Calling the answer incomplete lost: no branch is missing, and asking again would not help.
A shipper that leaves out the lines of a counter that has reached 2^50 did not mark its batch. Now it does.

**The limit.** It was exact: a batch was encoded until a key did not fit, and then rolled back. But whether a batch overflows must be known before its counters are checked against 2^50.
The rule is now that a store is full once it has reached the limit, and the batch that reaches it is taken whole. Encoding cannot fail, and the rollback is gone. One body can bring about 5 million keys, which is the most that the limit is passed by.
Each 256 bytes of key files count as one key, so the same limit bounds those files. A rule on free space lost, since whatever else fills the disk would then cost counts their names, where waiting costs nothing.

**Tests.** `TestAFloodOfNewURLsDoesNotStopTheShipper` runs a shipper, two branches and a coordinator with a limit of two keys. A third of the simulated lives are lived again with floods, and check `(other)`, the sum and
the record in every window that they read. 500 lives, 100 of them with floods, had 9,909 updates that overflowed.
Real processes took a log of 3 million lines with 2.7 million URLs, a limit of 100,000 keys and a `kill -9` of the branch. It ended with 111,899 keys and 58 MB, and the rows added up to every line.

**What is left.** With no retention a full branch stays full, and its lifetime totals stay partly counted. If `(other)` itself reaches 2^50 bytes, seven months of a full-size branch's whole traffic, the shipper leaves out
new keys one refusal at a time, with a warning, and may fall behind.
