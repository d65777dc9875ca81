# Bug 4000: a # in a question took it past the guard on personal data

**Found by** a model testing standby coordinators.

**How it showed.** A token with only `ask` sent `/v1/top?of=client#` to a standby, and got clients' addresses. `prefix=/a#b` was answered, as exact, for `/a`.

**Cause.** The standby judged the rights by the query as it came, where `client#` is no key space. `Route.Forward` then parsed the text as a URL, which ends at a `#`, and the active coordinator took the standby's word for the rights.

**Fix.** The query is forwarded byte for byte, so both coordinators read the same one, on every route.

**Test.** `TestAForwardedQueryArrivesUnchanged`, in package `mirror`.

**Cost.** None.
