# Bug 2121: a finished import overtook its shipper

**How it showed.** A live log was imported, its shipper started and stopped, the log grew, and the import ran again. The shipper then reported a gap, though the counts were right (`import-again-beside-shipper`).

**Found by** a model testing access logs and imports.

**Cause.** A shipper takes the imported offset only when it first finds a file. The import gave way only to one that had already counted lines.

**Fix.** The branch says whether it has a shipper's feed. If so, an import that had ended sends no more batches, unless the branch has lost some.

**Test.** `e2e.TestAFinishedImportLeavesNewLinesToTheShipper`.

**Cost.** One more field, `shipping`, in the reply of `/v1/shippers`. A shipper whose feed has been retired is not seen.
