# A branch that is not fed

## The problem

With its shipper dead, a branch stayed `up`, and answers said *exact* with the wrong leader. They were true of what the branches had been sent, and nobody could tell that this was old.

## The options

| Design | What goes wrong |
| --- | --- |
| Warn when no batch has come for a while | A closed shop looks the same, and so does a program that sends once a day. |
| Take the shipper's empty batches as a heartbeat | A shipper that doubts its log goes on sending them. One that is working through a backlog sends batches too. |
| Scrape each shipper from headquarters | It needs a way in to 2,400 shops. |
| **The shipper reports to its branch, and the branch to its coordinators** | One more route at the branch, and a file of names. |

Only the last was built. A producer becomes a *feed* by reporting once, so no other producer is ever expected.

**The branch keeps both times.** At first the shipper was to report how far behind it is. But one that fails at every start would then always be a few seconds behind.
So it says only whether it has caught up since its last report, and the branch remembers when that was last true. The backlog is in seconds and not bytes: that is what
makes counts old, and it needs no pass over compressed files.

**The names are on disk**, since the likeliest way to lose a shipper is a reboot. The times are not, so a restart of the branch clears the warning for a minute.

**It adds little to the links.** The feeds ride on a reply that is sent anyway, every 15 s or when the verdict changes. That is about 15 bytes, by count and not by measurement, for a shipper with nothing to complain of.

We did not make a run of bad lines a reason to warn. A port scan at a closed shop is such a run. ([Entry 128](../../checks/128-breaking-the-roll-out.md) changed that.)

## The doctor

Two of its checks could have done harm or lied.

- **UDP.** Dialling with the branch's identity would make a duplicate, and a coordinator counts neither of two. So the doctor sends a QUIC packet of an unknown version, which the coordinator
  answers with no handshake. Whether the branch is admitted, it asks the branch.
- **Settings.** Reading `/etc/treetop` would mean copying systemd's rules for units, drop-ins and quoting. It reads each service's own command line and environment instead, with that command's flags.
  Of a service that is not running, it gives the last thing that it said.
