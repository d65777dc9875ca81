# Two smaller costs that only full size showed

## A new prefix

With 5M keys a branch, the first round of a question about a new prefix took 2 to 5 s, against 0.9 s without a prefix. Six branches share a core
in that fleet, and the round waits for the slowest of 200 VMs, so some tens of milliseconds in one branch become seconds. These VMs also drop idle pages from their cache.

`go test ./internal/store -run '^$' -bench NewPrefix -benchtime 1x`, on a one-core VM, for a prefix of a fifth of the keys, in milliseconds:

| | Finding its keys, cached | from disk | Histogram | 500 largest |
| --- | --- | --- | --- | --- |
| before | 13 | 72 | 13 | 12.3 |
| both ideas (`2cecc84`) | 9 | 52 | 9 | 2.8 |

The histogram's code did not change, so 13 against 9 is the VM's mood, and the other columns must be read against it.

**Take the prefix's largest values from those of all keys: kept.** The store already holds the top 64th of every counter. Filtering that list
replaces a scan of all rows, and is three times faster after allowing for the noise.

**Search the 35 key files at once: removed.** Each search is a chain of some 24 reads, so we expected a cold one to be many times faster. It
gained exactly what the unchanged histogram gained. A disk with a deep queue might tell another story.

What is left is mostly those reads. The first key of each block, kept in memory, would spare nearly all of them, but needs a change to the format.

## The check

The [oracle](../lab/046-oracle.md) replayed each branch from its first batch, three times for each phase. At 3,000 updates a second that grows without
end: eight answers took 45 s to check, then 89 s a few minutes later, and we abandoned the next phase.

A host with up to 16 branches now keeps their counts, and moves them forwards or backwards to the batch that it needs (`f3f2c43`). It costs
80 MB a branch. After 45 minutes of traffic, 323 answers took 72 s. The other way, a copy of the counts at some earlier batch, needs to know in advance how early.
