# Bug 4351: the gap of a refused request was in the wrong place

**Found by** a model testing intake.

**How it showed.** One of two collectors sent a backlog that was too large. The gap covered the last second, and the backlog's windows stayed exact without it.

**Cause.** The gap began at the last line received, as if lines came in order.

**Fix.** It begins at the earliest line that this outbox has ever received. Nothing narrower is known of a body that cannot be read: its sender may be new, or may send out of order.

**Test.** `TestTheGapOfARefusedRequestCoversAnySendersBacklog`.

**Cost.** One refused body makes all the receiver's past windows incomplete, until the gap is accepted.
