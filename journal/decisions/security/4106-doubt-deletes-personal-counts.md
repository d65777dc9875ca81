# 4106: doubt deletes personal counts

**Problem.** [Bug 4100](../../bugs/security/4100-clients-outlived-their-retention.md). The rules that suit other counts, which never delete by a doubtful clock, kept addresses too long.

**Decision.** Each slice of a personal space has the time of its oldest line, and goes whole when that is older than the retention. Slices of different hours are not joined. A snapshot leaves out what has expired, so no answer waits for the deletion, and a batch that comes too late never reaches the log.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which line of an hour counts? | The oldest | The newest would keep `--last 48h` exact under `personal=48h`, but only by showing addresses of up to 49 hours |
| Which clock? | The later of the timeline, confirmed or not, and the wall clock. A step back moves the slices back too. A boot at an earlier time deletes them | A wall time and an uptime for each slice need new fields in the log, and say no more |
| 720 hours do not fit 4 MiB | Join them to days, which expire with their first hour | Trimming would make recent answers inexact |
| A replay with no times | It is as old as its loss may be | Its second arrival |
| Timed backups | They have no personal counts. The log's entries are overwritten in the copy, at the same length | Rewriting gigabytes of archives hourly, which a stopped branch cannot do |
| A missed setting | The settings carry `personal_since`, before which nothing may be kept | A count of removals would not cover a shortening |
| A stopped shipper | A timer runs `treetop ship --expire`, as the shippers' user | Stripping at each stop rewrites up to 4 GiB and misses a kill. The branch may not write there |

The time of a batch's place was taken for that of its lines at first. `treetop lab check` then found addresses that stayed up to a minute too long, since a prompt line counts on arrival. The log now has the difference.

The outbox strips only batches that have expired, an hour late, so that a replay lacks nothing that a branch would keep, and a segment is written at most hourly. The timer was tried under a real systemd, beside a running shipper and a stopped one.

**What is left.** The timer starts with its shipper, so a disabled shipper's outbox is not cleaned after a boot. A clock that goes on from the shutdown hides the time for which the machine was off, until it is corrected. So does a suspension that is followed by setting the wall clock back, with no link between. The planted-address test found that, and does not draw it.
