# Bug 899: an import mistook which files were the same

**How it showed.** `import-earlier-copy` counted a short copy twice. `import-leading-zeros` refused different files as copies. `import-unknown-to-shipper` gave a needless gap. Zeros inside an imported file were no gap.

**Found by** a model testing logs.

**Cause.** A file was known by its first 256 KiB, and to a shipper by its first request, which depends on the counters.

**Fix.** Files are compared by their first 1,024 requests, as far as the shorter goes. A shipper looks for the import's first request among all of a file's opening lines. Zeros after the first line are a gap.

**Test.** `e2e.TestAnImportLosesNoLineInSilence`, `TestAnImportTellsLeadingZerosFromLostLines` and `ship.TestAFileIsKnownAsImportedUnderOtherCounters`.
