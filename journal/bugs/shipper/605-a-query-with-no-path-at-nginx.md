# Bug 605: A whole URL with no path and a slash in its query gets another key at nginx

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** `GET http://shop.example?next=/cart` counted as `shop.example%3Fnext=/cart` at nginx, and as `shop.example/?next=/cart` at Squid. The exact total of the second was short.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** The format in `deploy/caches` joins the host and the target. nginx lets `?` through in a `Host` header, so a request for `/cart` with the header `shop.example?next=` has the same line. The shipper takes it for that, since otherwise a header could choose a key (bug 34).

**Fix.** `deploy/caches/nginx.conf` has a `map` that puts a slash before a target that starts with `?`. The first slash of the URL then always ends the host.
The shipper is unchanged, so old logs and replays count as they did, and an earlier build reads the new lines rightly.
A field of its own for the host would do the same, but needs a new rule in the outbox, and an earlier build would replay such a line under another key.

**What is left.** A log in the earlier format, or in the short one of `treetop ship --help`. The two requests have one line there, so no reader can tell them apart.

**Tests.** `ship.TestNginxPartsAQueryWithNoPathFromAForgedHost` sends both through a real nginx. `TestAQueryWithNoPathHasOneKeyAtNginx` has the earlier format, and is marked as open.

**Cost.** Operators must copy the file again. nginx refuses a `map_hash_bucket_size` or `map_hash_max_size` that comes after any `map`, so a site that sets it later must move that line up. `nginx -t` shows it.

**Tests that are gone.** Commit `540b1430` took out `TestNginxPartsAQueryWithNoPathFromAForgedHost`.
