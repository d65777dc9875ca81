# A false alarm of missed lines

**How it showed.** Answers say that the counters are partly counted, and questions without a window give no hit ratio, though no line was lost. `TestRealLogrotate` met it in 196 of 12,960 combinations with one seed.

**The cause.** The live file was empty when the shipper stopped, and none of the files that it knew is left: rotation has deleted them, or has compressed the log's very first file. The folder then looks the same after one rotation as after several that lost a file.

**What was tried.** The shipper now also knows a file by its inode and time of birth, and an empty one by its time, which ends the alarm for a closed shop and for a file that was only renamed. For the rest it would have to know how many files rotation keeps. We kept the alarm, since the other choice is to lose lines in silence. `TestRealLogrotate` allows it only after a rotation that left no counted line, or where the server has written into a file that was being shredded.

**Test.** `TestOneRotationOfAnUnseenFileRaisesNoAlarm`, marked as open.

**The cost.** Until a retention passes, a hit ratio needs a window that starts after the alarm.
