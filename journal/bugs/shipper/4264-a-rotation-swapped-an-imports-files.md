# Bug 4264: a rotation during an import swapped its files

**Found by** a model testing the connectors.

**How it showed.** With no room for its temporary file, an import that met a rotation skipped one file of four, and that week was exact and empty.

**Cause.** It opened each log again by its name, and compared nothing.

**Fix.** A log is known again by its inode and first bytes, and must be as long as it was. Otherwise the import fails, and a second run goes on under the new names.

**Test.** `TestALogThatIsRotatedAfterTheSurveyIsNotTakenForTheSame`.

**Cost.** None.
