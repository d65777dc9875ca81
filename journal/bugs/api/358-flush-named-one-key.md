# Flush named only the last key that it left out

**How it showed.** Two keys of one batch had full counters. `Producer.Flush` left both out, and its error named only the second.

**Found by** reading the client, and then a test.

**The cause.** Each refusal replaced the error of the one before.

**The fix.** The errors are joined.

**Test.** `client.TestFlushNamesEachKeyThatWasLeftOut`.

**The cost.** None is known.
