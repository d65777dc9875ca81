# Bug 475: A part of the live log under a rotated name can count twice (open)

**How it showed.** Of 3,000 lines, 5,970 were counted after `cp access.log access.log.20270106; sed -i /secret/d access.log`. After `tail -n 1000 access.log > access.log.tmp` there were 4,000. The shipper doubted neither.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** A shorter live file beside a rotated copy always passed for a new stretch. And a new rotated file was never compared with the live one.

**Fix.** `sharedMoments` takes the first line of each of a file's first four times, and looks for them in another file. A live file that begins like its copy is doubted if two are there. A new rotated file is doubted if the live one has all four, or has two and all the lines around them.

**What is left.** A part that lies within one second, or lines that were picked from up to three, still count again. So does a log whose times the shipper cannot find. A server can write the same lines twice within a second, and its workers write to both files for a moment at a rotation. A doubt of those would stop a shipper whose log nobody has edited.

**Tests.** `ship.TestAnEditOfTheLiveFileThroughARotatedNameIsDoubted`. `TestOneSecondOfTheLiveFileUnderARotatedNameIsDoubted` is marked as open.

**Cost.** The shipper searches the live file once for each rotated file that is new to it, as at its first start or after an outage.
