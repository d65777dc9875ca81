# Bug 2826: waiting lines kept dropped parameters

**How it showed.** With `--drop-param token`, `waiting.log` had the token after the log was deleted.

**Found by** a model checking the outbox.

**Cause.** Lines wait because it is not known which field is the URL, so they were copied as they were.

**Fix.** `Parser.Redact` overwrites each dropped value with as many bytes of 0x7F, in any field that looks like a query. The reader does not trust that: a line whose key has such a byte is partly counted. So no rules are recorded, and a withdrawn setting, a decoded `?` and a label that was taken for a parameter are all one case. Lines with a query are copied only once the fleet's rules are known, which was checked for the first ones alone.

| Not chosen | Why |
| --- | --- |
| Cut the parameter out | A line's length shows that Varnish, Squid or Docker has cut it. |
| Delete the copy with the log | The lines are lost. |
| Record the rules, and mark lines that are read under others | Under the same rules it misses `/a&token=x`, and a host that is labelled `h=` where `h` is dropped. |
| Overwrite up to the next `&` or blank | In `/a?token=x,200,HIT` that takes the status. It is done only in a request line and in a quoted URL. |
| Overwrite each `NAME=` after a blank | With `keep-param` that is every field of logfmt. |

**What remains** is what cannot be told from a field that must be kept.

- Elsewhere than in a request line or a quoted URL, a value ends at a comma, a colon, a bar or the like. It also ends where a runtime has split the line. The rest of it stays.
- A query of one parameter, in a field of its own, stays if its value could be a number, a time, a path, a host or a cache status. If the field has no label or quotation marks, only `drop-param` takes it.
- Names stay, and so does what was copied before a setting was heard.

**Tests.** `ship.TestWaitingLinesKeepNoDroppedParameterLongerThanTheLog`, the test after it, and `accesslog/redact_test.go`. There 10,000 random lines are stored under some rules and read under others, and each counts as it would have or is marked.
