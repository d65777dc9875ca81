# A console with no build step

The page has one form, two tables and a map. A framework would bring a package manager and a bundler into a Go project, or
a vendored blob that nobody reads. We wrote plain JavaScript modules instead: 53 KB in all, not minified, with the HTML and CSS.

**It never parses a string as markup.** The content security policy requires trusted types and allows no policy for making
them, so `innerHTML` throws. A hostile key cannot become an element even if we make a mistake later.

**The price is logic in two languages.** Times, units, the sentence about missing branches and CSV exist in Go and in
JavaScript. The coordinator could have sent ready-made text, but it does not know the reader's time zone, and an export would have had to
ask again and get other snapshots. So a test runs both on the same inputs, in Chromium, and demands the same output: 100
random answers, and 44 windows in each of three time zones, on the day after a clock change.

**A shared link is also an attack.** A question's address must work when pasted into a chat. But any site can send a
browser to that address, and the page would then ask, from the right origin, a question that occupies 2,400 links for
an hour. Refusing visits from other sites would break sharing. Instead the page is told when `Sec-Fetch-Site` names another site,
and then fills in the form and waits for a person.

**2,400 branches.** A table cannot show that a region is out, and 2,400 rows are not read. The fleet is a map with one cell
for each branch, grouped by a label; it fits on one screen of 1360 by 860. Healthy cells are pale and faults differ in
shape as well as colour. Below it the list puts trouble first.

## What went wrong

The keyboard tests failed at first, and the page was right. The test library sends a key's character as an event of its own,
after the page has moved the focus, so Enter opened a row's drawer and then pressed its Close button. The tests now send
keys as a keyboard does. The faults that were real came from looking at screenshots: keys printed over the figures on a phone, two
tables whose bars did not line up, and "5,210, 0" for two numbers side by side. No assertion would have found them.

## Holding the OpenAPI document to the truth

A validator accepts fields that a document leaves out, so such a test passes for ever while the document rots. Ours forbids unknown
fields, in the test only; compares the parameters with the list that a node gives when it refuses one; compares the routes with those in
the source; and needs a 200 from every operation on real processes. We checked that it can fail by dropping two fields, renaming a
parameter and making the bounds non-nullable. It caught all four.
