# Bug 2485: an import missed buffered lines, with no mark

**How it showed.** Two sites' live logs were imported, and then a spool began. One log had `flush=5m`, and 20 of its requests were still in the buffer. A window with them was exact, and lacked all 20 (`import-misses-buffered-lines`).

**Found by** a model testing access logs and imports.

**Cause.** The gap between an import and a spool began at the newest imported line of any file.

**Fix.** It begins earlier by the longest delay of any log of the nginx that writes the spool, but not before the import's first line.

To have the import add a gap was considered. That would be false where a shipper follows the same log, and reads those lines. To note the delay in its batches would change their digests, and an earlier branch refuses an unknown field.

**Test.** `ship.TestAnImportsGapHasTheTimeOfLinesThatWereStillInABuffer` and `setup.TestLongestDelayIsOfAnyLogOfTheSameNginx`.

**Cost.** One more reading of nginx's settings. The gap is too wide if the buffered log was not imported. A buffer that the shipper cannot see in the settings is missed, as in [1257](1257-a-cache-out-of-the-shippers-sight.md).
