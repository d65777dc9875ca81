# A layout is declared, or recognised whole

An unlabelled field was the host if it looked like a domain name, and votes, rivals and rules for lists chose its place. Each patch left a case: bugs [1312](../../bugs/shipper/1312-an-unlabelled-name-is-misread.md) and [2132](../../bugs/shipper/2132-retries-move-the-host-in-a-format-with-commas.md).
Ten more kinds of input gave exact, false answers: a label's number taken for the status, a collector's or a backend's name taken for the host, two times, a server's message, a split line, and others.

Now a format from `--log-format` or from nginx's settings reads the whole line. Without one, a role comes from a label or from a stock format's place. A line that leaves a role open has a doubt, and `Parser.Settle` says whether the lines wait.
Of the 144 layouts that were read with no flag, 17 now need one. For 16 of them the first flag in the message is right as it stands.

## When to stop

| Option | Result |
| --- | --- |
| Stop at the first doubted line | One visitor's `X-Forwarded-For` stops a shipper. Not built. |
| Decide once, by a file's first lines | It misses a later change, and a log that starts with health checks. Not built. |
| Let ordinary lines outnumber doubted ones, up to a cap | On paper, 20 health checks at night would release a day of waiting lines with no host. So the count has no cap. |
| Let any clear line outnumber doubted ones | Built. In a test, the lines after a change of the format released five older ones as partly counted. Now only lines of the same shape count, or of the shape before. |
| Let a line count as clear if its two candidates agree | Built. HAProxy's hits, and the site that a `server_name` is called after, outvoted the rest, which was partly counted. Such lines now abstain, or are doubted too. |
| **Credit for the usual shape, and no other** | Chosen. A line of a new shape waits at once. A visitor can change values, but not the shape of quoted fields, so up to 21 odd lines in a row pass. |

A wait ends by itself when enough ordinary lines follow, or when nginx's settings come into sight.

## Where the lines wait

The first build left them in the log, with the position uncommitted. One rotation during the wait, and the restart with the flag was a gap: the log had been "rotated while the shipper was not watching". A wait that lasts a night is the usual case.
So the follower goes on, and the lines are copied to `waiting.log` in the outbox. Tests rotate, compress and delete the log meanwhile. The outbox's version stays: `held` is absent unless lines wait.

A torn last line, such as one that ends in `cach`, looked like a host and made four tests of the follower wait. A line with no newline now has no vote once a layout has shown.

## Reading by a format

The reader tries each way to end each variable: first with single words and lists, then with spaces in headers, and last with a host or a cache status that looks like none.
The last two were one pass at first, and a random test then read `0.002` for the host. `host=shop.example` also fitted a bare `$host`, until a host had to look like one.

## Cost

Microseconds a line, in chunks of 1,000, as the range of three alternating runs on a busy machine:

| Layout | Before | After |
| --- | --- | --- |
| Combined, with labels | 3.5–4.1 | 3.0–3.5 |
| The same, from nginx's settings | 4.3–5.0 | 2.8–3.0 |
| Combined, with a bare cache status | 3.1–3.6 | 3.7–4.0 |
| Varnish's own log | 3.8–4.7 | 4.8–5.6 |
| Squid's native format | 1.9–2.0 | 2.1–2.5 |
| JSON | 2.9–3.4 | 3.0–3.3 |

An import parses its files once more, before it sends anything. The package grew from 3,784 to about 5,060 lines: the guesses went, and the declared reader, logfmt, LTSV, split lines and the advice came.

## What remains

Each has a harmless twin with the same bytes. Declaring the layout ends all but the last.

- `"$http_host"` just after the agent passes for `X-Forwarded-For`, if most lines have a dash or an address there.
- In a header that is not quoted, a visitor can write a label that the format lacks.
- A query under an unknown name, beside a path, is not seen.
- A line from before a change of the format is read by the new one, if it fits.

Bugs [2822](../../bugs/shipper/2822-a-visitor-stopped-a-shipper.md) and [2824](../../bugs/shipper/2824-fields-were-passed-over-with-no-doubt.md) have since narrowed the first and the third.

Lines whose doubts are outnumbered are partly counted, and a later flag does not count them again.
