# Bug 1320: A fetch that waits is miscounted (open)

**How it showed.** Varnish's `bytes_missed` was exact and wrong in four ways.

- A logger restarted with no saved memory, and read again a fetch whose request was overwritten. When Varnish stopped, it counted twice.
- At the upgrade from `4b159d91`, a fetch was under way whose request had ended and been overwritten. It waited for that request, and was missing.
- Going back to `4b159d91` during a slow download lost its fetch, which only the logger's saved memory held.
- VCL changed a URL and restarted in `vcl_deliver`. The request counted under the new URL, and the fetch under the first.

**Found by** a model testing the latest fixes.

**Cause.** Bug 1305's fix has a fetch wait for its request, and names it after that attempt. The logger cannot tell an overwritten request from one that has yet to end.

**Fix.** None, and no code was tried.

**Test.** `varnish.TestAFetchReadAgainWithoutItsRequestIsNotWrittenAgain`, which is expected to fail. It covers only the first way.
