# A package for each cache

## The problem

`setup` had 3,435 lines: the steps that give a cache its spool, and the settings, witnesses and probes of three caches.
It had an interface, but went round it by a cache's name or type in five places. Two more files, in `cmd/treetop`, wired three witnesses and ten hooks by hand.
So the folders did not show where a fourth cache would go.

## What moved

| Package | Lines | Has |
| --- | --- | --- |
| `cache` | 520 | The interface, and the tools that the three share: systemd, files of settings, `/proc` |
| `cache/nginx` | 1,450 | The module's settings, the check of each worker, and the formats, buffers and subrequests of its own logs |
| `cache/squid` | 860 | Its settings, its count of requests, and its log daemons |
| `cache/varnish` | 2,880 | Its parameters, its `varnishncsa`, and the logger, which had a package already |
| `setup` | 560 | The steps of a set-up, a move and a removal, and the one list of caches |

The ten hooks are now `cache.Probes`, to which each cache adds its own. A shipper gets those of all three, since nothing says which of them writes a log.
The layouts of lines stay in `accesslog`: a log is recognised by its lines, on a machine that need not have the cache.

## What stayed

**The follower** (2,270 lines) is still in `ship`, and its files share the prefix `follower`. A program listed the names that would cross the border of a package.
The reader uses 23, and the conversion of old outboxes 37, since it builds the follower's marks from old cursors.
The follower's fault tests run a whole shipper, and set private fields such as the time of the last look. A package would export nearly all that it has, or those tests would have to be written again.

## Names

Several packages had a `note`, `tally`, `run`, `head`, `claim`, `witness`, `keeper`, `reading` or `part`. The glossary's meaning keeps the bare word.
The others keep it with a qualifier, as in `logClaim` and `queueClaim`, since their comments and variables use it too. A new word for the type alone would have given one thing two names.
Types that `gob` stores were left alone. So was `store.Receipt`, which is the client's.

## Dead and repeated code

- `deadcode` finds nothing in the product, with or without the tests.
- A search by types, for names that nothing uses and fields that nothing reads, gave some 60. All but three are keys of maps, parts of a stored layout, or methods that a library calls.
- Four methods and three other names serve only tests. `Store.HearTime` and `Ledger.Raise` stay, since other packages' tests call them.
- With their variables renamed, seven pairs of functions have the same body. None has more than five lines, but for the `sleep` of two judges, which share no code with the product.
  The product's own copies of that are now `uptime.Sleep`.
