# 401. Another's reload inside a move

**Problem.** A reload between the installing of the settings and the renaming leaves the cache writing to both the renamed file and the spool. The move took a line in the spool as the sign of that, and an idle cache writes none.
With real nginx and Squid, 100 requests then reached both files, and the answer was exact: in one go, cut short, and with the reload held between its two opens.

| Option | Verdict |
| --- | --- |
| Rename first, and install after | The same race then loses requests. |
| Compare the first lines of the new log and the spool | Conditions and buffers make them differ in honest moves. |
| Ask whether the spool has a writer | It misses a reload that is still opening its files. |
| **Demand that the cache is as it was** | Chosen. |

Just before its own reload, on a first try or a later one, the move demands that no reload is under way, and then that neither the spool nor the new log has a writer or a line. Otherwise it records a gap.

- nginx's master blocks SIGHUP except while it waits, so `/proc` shows all of a reload.
- Squid has no such sign once it has reopened its log. But it closes the log first, which inotify reports. A move that dies before it has noted that there was no closing is a gap.

Only the chosen one was built. A reload just after the renaming is harmless, and is a gap all the same.

**A rotation after that check** was a second hole, found by reading. nginx's old workers reopen their log too, so the renamed file closes, and their last requests reach neither it nor the spool.
In an honest move the new log is opened once and never closed. So it is a gap if a writer closes it before the move ends, or a worker then holds it without the spool.
The price is that harmless things are gaps too: a reload or `nginx -t` during the wait, and old workers that end between two tries.
