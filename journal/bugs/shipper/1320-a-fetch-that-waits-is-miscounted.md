# Bug 1320: A fetch that waits is miscounted

**How it showed.** Varnish's `bytes_missed` was exact and wrong in four ways.

- A logger restarted with no saved memory, and read again a fetch whose request was overwritten. When Varnish stopped, it counted twice.
- At the upgrade from `4b159d91`, a fetch was under way whose request had ended and been overwritten. It waited for that request, and was missing.
- Going back to `4b159d91` during a slow download lost its fetch, which only the logger's saved memory held.
- VCL changed a URL and restarted in `vcl_deliver`. The request counted under the new URL, and the fetch under the first.

**Found by** a model testing the latest fixes.

**Cause.** Bug 1305's fix has a fetch wait for its request, and names it after that attempt. The logger cannot tell an overwritten request from one that has yet to end.

**Fix.** A fetch waits only if its request is known to be under way: the logger has read every record since the fetch began, and the request has not ended. Its saved memory has that time, and is now always kept. An overrun ends every wait. A restart hands on the host and URL that were asked for. After `SIGUSR1` the logger holds nothing back, and the package sends that before it gives way to 0.1.0.

| Design with less state | Why it was not built |
| --- | --- |
| Count a request under its changed URL, as its fetch is. | Keys would differ from nginx's and Squid's, and from those already stored. |
| Have set-up include `treetop.vcl`. | It would have to edit the site's VCL. |
| Undo 1305, and mark each changed request. | Most sites' `bytes_missed` would be partly counted. |
| Write what waits at every stop. | Each restart or upgrade would count those fetches under the changed URL. |

**Test.** `varnish.TestAFetchReadAgainWithoutItsRequestIsNotWrittenAgain` and `TestAFetchWaitsOnlyForARequestThatIsKnownToBeUnderWay`; `accesslog.TestAFetchCountsUnderTheURLThatWasAskedFor`; `deploy.TestALoggerThatIsToldToFlushLeavesNoFetchToItsSuccessor` and `TestOnlyGoingBackFlushesVarnishsLogger`.

**Cost, and what is left.** The logger saves its memory after each copy, at most four times a second. Going back without the package needs the signal. Without `treetop.vcl`, a fetch that began up to 4 s after the start of what a first logger finds in an overwritten ring can count under the changed URL, as at `4b159d91`.
