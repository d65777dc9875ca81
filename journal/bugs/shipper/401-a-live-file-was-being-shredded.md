# A file that was being shredded passed for the live one

**How it showed.** `TestRealLogrotate` once doubted a file that was being shredded, with `-seed 663049433675`, combination 4642 (`nocreate`, `compress`, `shred`).

**Found by** reading for a way to that doubt. The run did not fail again in over 3,000 tries, so it is not certain that this was its cause.

**The cause.** The shipper opened the live file and was held up. Rotation renamed it, compressed it and began to shred it. With `nocreate` no new file arrived to show the rotation, and the live file is taken for a log whatever it holds.
Noise before known lines was a doubt. Only noise was a new stretch, which then vanished. Both ended in a false alarm.

**The fix.** A live file that does not start as text must still have its name after it has been read. Otherwise the shipper looks again.

**Test.** `TestALiveFileThatIsShreddedAsItIsOpenedIsNoStretch` holds up the shipper with a lease.

**The cost.** One more `stat` at each look at such a log.

**Tests that are gone.** Commit `540b1430` took out `TestALiveFileThatIsShreddedAsItIsOpenedIsNoStretch`.
