# Comparing with what people use

## The problem

We claim that exact systems ship too much, and that one-round systems are wrong. Both claims came from reading.
A comparison that we build ourselves is easily rigged, so at each choice we took the side of the other system.
The tables are in [entry 230](230-results-of-the-first-design.md).

## A link for TCP

Our emulator relays UDP packets, and ClickHouse speaks TCP.

| Option | Why, or why not |
| --- | --- |
| The kernel's netem | It needs privileges, and our test kernel lacks it. |
| Tunnel devices that carry IP through the emulator | Real TCP with real loss, but it needs privileges and a network namespace for each shard. Not built. |
| **A relay of the byte stream, with a rate and a delay** | About 100 lines and no privileges. It has no loss, slow start or acknowledgements, and all three omissions help ClickHouse. |

To see what else is in a wait, the command prints a floor: the longest that any one link needs for its bytes. With 24 shards,
ClickHouse waited 1.2 to 2.7 s more than its floor. With 240 on four busy cores it waited 18 to 26 s more, on floors of 76 to 462 s.
So the links make its wait, and a faster machine would not change the result.

## Many shards in one server

Each shard is a database of one server, with its own connection and link. The asking server cannot tell the difference.
240 shards of 100,000 counters then fit on four cores beside 240 branches. We did not try more, since the slowest link sets the wait
and every 20th link is the slowest: ten times the counters and ten times the shards gave 10.2 times the wait.

## Which ClickHouse query

The plain query is what people write, but not the best that they can do. Bytes on the wire for each counter, at 5 million counters:

| Query | Bytes |
| --- | --- |
| `GROUP BY key`, LZ4 (the default) | 73 |
| The same with zstd | 43 |
| `GROUP BY cityHash64(key)` with zstd, then a query for the winners' keys | 12 |

We publish all three. Against the first, Treetop's wait at 240 × 100,000 is 160 times shorter. Against the last it is 31 times, and that is the figure to quote.
On `flat` at 24 × 10,000 it is only 2 times, and one of Treetop's three runs sent more than ClickHouse did (163 KB against 121).
The other two sent 87 and 89 KB. We did not find out why the third differed.

## The one-round method

We reimplemented the rule and did not run Elasticsearch: its errors follow from the rule and the data, and we wanted 2,400 sites.
A test holds the fast code against plain sums in maps, on every shape.

`buried` was made to hide winners from local lists, so it should have been the rule's worst case. It is one of its best: 1.3 wrong keys
in 100. The everyday `mixed` has 23. Wrong totals are no guide to a wrong list, either. On `shared` every answer had a wrong total, and most lists were right.
On `buried`, 17 of 24 lists of 100 were wrong, and only 4 answers had a wrong total.

## Plots

A benchmark's JSON has every round of every question, about a kilobyte each. We keep a CSV with a line for each class and its sorted waits.
Waits are drawn as the share still waiting, on a logarithmic axis: an ordinary cumulative plot squeezes the slowest 1% into its top edge,
and has no place for an infinite wait. The plotter is a program of its own, so `treetop` carries no fonts.
