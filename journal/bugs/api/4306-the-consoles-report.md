# Bug 4306: the console's report differed from the command's

**Found by** a model trying the console in a browser.

**How it showed.** It named no closed shop, had no time, no earlier figure and no misses, and ignored `min-coverage`. Export asked again, and so gave other figures. A print had 25 rows and the last page's title. A new fleet opened on an empty month. A phone cut names to five letters. The note on days named a zone that they did not have.

**Cause.** The page had rules of its own, and few tests.

**Fix.** It shares the figures, banners and notes of the other pages. Export writes the report that is on the page. The note on days is worked out from their edges, and an open page renews the zone.

**Test.** `console/report_test.go` has one for each. The export is held against `Report.Rows`.

**Cost.** An open page asks for `/v1/fleet` every 15 s.
