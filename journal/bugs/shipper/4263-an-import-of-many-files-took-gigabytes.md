# Bug 4263: an import of 4,000 files took 4 GB

**Found by** a model testing large sizes.

**How it showed.** 4,090 hourly logs with 40,900 lines took 4.3 GiB. More files took more still before they were refused.

**Cause.** The search for copies gave each file a map of all the others, and kept them all.

**Fix.** Each map is dropped when its file has been read, and the limit is checked as the files are opened.

**Test.** `TestTheSurveyOfManyFilesKeepsLittle`.

**Cost.** None.
