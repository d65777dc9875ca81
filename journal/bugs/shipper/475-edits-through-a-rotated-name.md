# Bug 475: A part of the live log under a rotated name can count twice

This is the bug as it stood at `bae4d86b`. See [what became of it](../../checks/830-what-became-of-the-known-bugs.md).

**How it showed.** Of 3,000 lines, 5,970 were counted after `cp access.log access.log.20270106; sed -i /secret/d access.log`. After `tail -n 1000 access.log > access.log.tmp` there were 4,000. The shipper doubted neither.

**Found by** a tester of the clients and connectors, with real programs.

**Cause.** A shorter live file beside a rotated copy always passed for a new stretch. And a new rotated file was never compared with the live one.

**Fix.** `sharedMoments` takes the first line of each of a file's first four times, and looks for them in another file. A live file that begins like its copy is doubted if two are there. A new rotated file is doubted if the live one has all four, or has two and all the lines around them.

A smaller part, or one with no times, is doubted if it has come while there was no rotation, and the live file has each line of its first megabyte, in any order (`pickedFrom`).
The stretch remembers such a file, since the doubt used to end with the next rotation, and the lines then counted again.
A file with only a header is not doubted, since `shred` can bring one into sight late. `TestRealLogrotate` found that in one of 12,960 combinations (`TestAHeaderThatComesIntoSightIsNoPartOfTheLiveFile`).
A server can make that file in two ways, and neither is doubted. Its late lines may go to a file that was rotated empty. And `rotatelogs -n` goes on in a numbered file, and leaves the live one as it is.

Three more cases were closed later.

- `tail -c 300 access.log > access.log.tmp` begins in the middle of a line, so 53 of 50 lines were counted. The first line may now be only the end of one. So may that of a live file which was trimmed beside its copy.
- The doubt of a larger part ended with the next rotation. The stretch now remembers that file too.
- A larger part that came together with a rotation was compared only with the new live file. It is now doubted if the file that was lately live has all four of its first moments.
  A tester found that this doubted a real log after a rotation by reload, when the old workers' slow requests equalled the first of four seconds in the new file.
  So the file that was live must have each line of its first megabyte too (`TestARotationByReloadIsNotDoubted`). A part that comes with a rotation, and has other lines as well, is therefore not doubted.

**What is left.** A part that lies within one second, was picked from up to three, or has no times that the shipper can find, still counts again in these cases. Each has a twin in which the server writes the same lines twice, as it can within a second, or at any time if the lines have no times.

| The part | Its twin |
| --- | --- |
| comes before the shipper's first look, or together with a rotation, or with the first lines of an empty log | one rotation more |
| has a number for its name, and the live file has not been written since | `rotatelogs -n` |
| comes while the newest rotated file is empty | a worker is late to open the new file |

`TestAPartOfTheLiveFileCanLookLikeNewLines` plays the first two, and finds the same names, bytes and times. `TestTheSameLinesInTwoFilesOfOneServerAreCounted` has the twins of the last two. A doubt there would stop a shipper whose log nobody has edited.

The other way round, a rotated file that is copied back to the live name counts again in the cases that [bug 581](581-a-rotated-log-put-back.md) leaves. `TestALittleOfARotatedLogThatIsPutBackIsDoubted` is marked as open.

**Tests.** `ship.TestAnEditOfTheLiveFileThroughARotatedNameIsDoubted`, `TestAFewLinesOfTheLiveFileUnderARotatedNameAreDoubted`, `TestAPartOfTheLiveFileThatBeginsInMidLineIsDoubted`, `TestALogThatIsTrimmedInMidLineBesideItsCopyIsDoubted`, `TestTheDoubtOfALargerPartOutlastsTheNextRotation` and `TestALargerPartThatComesWithARotationIsDoubted`.
`TestOneSecondOfTheLiveFileUnderARotatedNameIsDoubted` is marked as open.

**Cost.** The shipper searches the live file once for each rotated file that is new to it, as at its first start or after an outage, and twice if there was no rotation. After a rotation it searches the file that was live too.
The outbox has new fields, `LiveAlone` and `Picked`, which earlier builds ignore. An old file that a person puts back is doubted if its lines have no times and are all in the live file.

**Tests that are gone.** Commit `540b1430` took out `TestAFewLinesOfTheLiveFileUnderARotatedNameAreDoubted`, `TestAHeaderThatComesIntoSightIsNoPartOfTheLiveFile`, `TestALargerPartThatComesWithARotationIsDoubted`, `TestALittleOfARotatedLogThatIsPutBackIsDoubted`, `TestALogThatIsTrimmedInMidLineBesideItsCopyIsDoubted`, `TestAPartOfTheLiveFileCanLookLikeNewLines`, `TestAPartOfTheLiveFileThatBeginsInMidLineIsDoubted`, `TestARotationByReloadIsNotDoubted`, `TestAnEditOfTheLiveFileThroughARotatedNameIsDoubted`, `TestOneSecondOfTheLiveFileUnderARotatedNameIsDoubted`, `TestTheDoubtOfALargerPartOutlastsTheNextRotation` and `TestTheSameLinesInTwoFilesOfOneServerAreCounted`.
