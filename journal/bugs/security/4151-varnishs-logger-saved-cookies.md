# Bug 4151: Varnish's logger saved cookies

**Found by** a model following leads about personal data.

**How it showed.** `varnish.spool.open` had a visitor's address, agent, cookie and token while a page waited for its part.

**Cause.** The logger saved all the records of unfinished transactions, and of fetches that wait for their requests.

**Fix.** It keeps only a list of records and headers, from the moment that it reads them (`needed.go`). The address and the agent are on that list only with `--personal`. A saved memory goes through the same list at the logger's start, and is then saved again or deleted.

**Test.** `accesslog.TestVarnishsLoggerSavesNothingOfAVisitor`, `varnish.TestAnEarlierMemoryLosesAllThatNoLineNeeds`.

**Cost.** A field that a site adds to the logger's format is empty unless its record is on the list. No reader used such fields.
