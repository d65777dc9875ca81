# A tunnel counts under its host

**The problem.** Five `CONNECT` fetches carried 10 MB, and the answer was 30 kB missed, exact. At a forward proxy that is all HTTPS that it does not decrypt.

| Key | Result |
| --- | --- |
| `host:443` | It has no slash, so `--prefix host/` and `--depth 1` would leave it out of its host. |
| `host/` or `host/(tunnel)` | A visitor can ask for that URL. |
| **`host/ (tunnel)`** | Chosen. A URL's space is always `%20` in a key. |

A tunnel is one request and one miss, and what it sent to the client is served and missed. It never saves anything, so `prewarm` never lists it. The rule is in one place, after every format's reader.
A `CONNECT` that carried nothing counts nothing. That is how Squid logs one that it decrypts, whose requests have lines of their own. A real Squid that decrypts was not tried.

The spool's format became `squid2` at the same time. It has labelled fields before the URL, which the reader passes over: an id, the fetch's time, and the headers that say whether a reply could be cached. Of `Set-Cookie` and `Authorization` it keeps one byte. To stay within Squid 5's 8 KB a record, the URL went from 7,900 bytes to 7,600.
