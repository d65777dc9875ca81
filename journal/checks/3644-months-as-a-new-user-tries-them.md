# 3644: Months, as a new user tries them

Real processes were given logs with real dates, and each report was held against a count of the lines. That found bugs 3640 to 3643.

**What held.** Months and days in Berlin, Kathmandu and Lord Howe, over summer time and two changes of zone; late lines; an empty disk with a replay, without one, and accepted; a restore of a timed backup; a shop that is closed, revoked, or removed and added again; a retention that is set and lifted; damage to `totals.db`; four kills during a backup; a full or unusable backup folder; folders and a backup of e805e1da. An import of 411,907 lines over 410 days took 6 s on a crowded host.

**At 2,400 stand-ins** of 50,000 counters, on the reference links and a host with a load of 90, six reports took 1.2, 1.3, 1.4, 1.5, 1.7 and 2.6 s. The last was by `requests`. All branches were up, and next to nothing was stored.

**A report read all 744 hours for any new shop,** which takes 1.0 s at 2,400 branches, and a large fleet always has one. A shop that has just answered without a flaw is now compared with stored months and days only.

**The pace of the fetch** went by the slowest link as it was when a pass began, and a pass can take many minutes. It is now read for each rest. A link whose first test was spoilt counts as 128 Kb/s, at which a period takes 1.25 s, so a test that waited for two days of hours could run out of time. `Config.TotalsShare` lets tests use the whole link.

**Left as it is.**

- A shop that began counting within a month is `exact` with a note, as in `top`. Nothing tells a new shop from an import that starts late.
- `history --period month` leaves out, with no word, the months that an upgraded fleet did not keep.
- A stored entry does not say that its bytes were those served, so that note counts only the shops that answered.
- The console prints only the rows that it shows, which are 25 of each table at first.
