# Bug 4161: A long spool stalled nginx

**Found by** a model testing large sizes.

**How it showed.** nginx waited 0.2 to 0.4 s when the shipper came back to a spool of 4.5 GB.

**Cause.** Cutting a hole out of a file drops all its later pages, under the lock that writes need.

**Fix.** The hole is cut out only when at most 16 MiB follow it, or when it nears ext4's greatest size. Holes are punched 16 MiB at a time.

**Test.** `spool.TestNothingIsCutOutOfASpoolWithALongBacklog`.

**Cost.** The file stays long until the shipper has caught up. The hole takes no room.
