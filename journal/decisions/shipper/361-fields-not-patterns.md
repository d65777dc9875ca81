# Reading a log by its fields

## The problem

One regular expression for each format dropped every line for a stray space or syslog's padded day. Worse, where it did fit it could take the wrong field in silence:
a request's length for its size, or a CDN's status for the cache's own.

## The options

- **Widen the expressions.** Each new form needs another alternative, and an expression cannot say that two fields are equally good. Not built.
- **Split the line into fields, and find each by its label, shape and place.** Chosen. Where two candidates disagree, the counter is partly counted or the line is unreadable, with a cause that says what to change.
  What one line cannot show, other lines do. That evidence fits in eight bytes, which the shipper saves with its position.

`internal/accesslog/testdata` lists the layouts. Each is filled with the same traffic, and must give the true counts and times or name its cause.

## Speed

Microseconds a line, in three alternating runs on a shared 32-core EPYC with a load near 100. Before is `BenchmarkParse` at `bae4d86b`, which has two counters and also adds the line to a batch of one key.
After is `BenchmarkRecords`, with the same lines, six counters and no format given.

| | Before | After | Its spool |
| --- | --- | --- | --- |
| nginx | 4.5 to 5.1 | 2.5 to 2.9 | 0.9 to 1.3 |
| Squid | 2.5 to 3.1 | 1.2 to 1.7 | 1.2 to 1.5 |
| JSON | 8.9 to 10.6 | 1.9 to 2.3 | |
| Varnish | | | 1.4 to 1.8 |

## What failed, and what stays a guess

- The first splitter took an escaped quotation mark in a user's name for the start of a field, so a visitor could make a line unreadable.
- Logstash's `path`, the name of the file that it read, passed for the URL.
- Squid does not cut the query of a URL that it refuses, so errors are no evidence that queries are kept.
- A URL that a spool had cut was at first unreadable. That is a lasting gap which any client could cause, so it now counts under its start and marks the counters.
- An unlabelled domain name in the same place of most lines is taken for the host. It could be the machine's name. `--host` or a label overrides it.
- One number between the status and the referrer is the size, as the combined format says, whatever follows the user agent.
