# First reads again

[103](103-filters-and-groups-at-a-branch.md) left two misses of the 1 s that a first question may take of a full-size branch. Its benchmark also let each case use the directories that the one before had found.
It now runs every case a second time with nothing known, and has three more. These are that second pass, as medians of three. Old and new ran side by side, each on one core of a busy machine, where a run varies by a fifth.

| Milliseconds | `368bc46` | Now |
| --- | --- | --- |
| `contains`; 16 short texts to exclude | 726; 845 | 621; 711 |
| 5,000 groups | 481 | 392 |
| a depth that groups nothing | 664 | 349 |
| 5,000 groups and `contains`; and 16 texts | **1,108; 1,306** | 864; 868 |
| 200,000 groups | **1,046** | 873 |
| 5,000 groups, 16 texts, `also` and `last` | **1,494** | **1,222** |
| a million groups | **1,730** | **1,566** |
| a million groups, 16 texts, `also` and `last` | **3,264** | **2,727** |

- **A new filter and a new depth share one pass over the keys**, where each had its own.
- The automaton reads a key's quarters side by side, not its halves: 60 ns a key for one text and 94 for sixteen, from 87 and 116. A state now has its length, which says how far past a quarter's end to go.
  Smaller states (96 and 130) lost, and so did pointers (60 and 123). Shift-or took 50, but holds only four bytes of each text, so a common start would send every key to a second search.
- Slashes are counted eight bytes at a time, and a key's two lengths are read without a loop.
- A tree's arrays left the heap, where growing copied them. That gave a million groups about a tenth.

**A wrong guess:** that the lookups of a million groups were slow for want of huge pages and of prefetching in shorter runs. Both together changed almost nothing.
Each of dozens of key files meets most groups anew, so 5 million keys are nearly 5 million hashes (0.17 s) and lookups of two cache misses each (0.65 s). Merging the files would meet each group once, but by our estimate costs as much in comparisons.
Keeping every directory on disk beside its keys would mend it, for a new file format. We left the miss.

With `also`, groups take a scan for each counter, at about 0.1 s each in a window. That is what is left of the other miss.
