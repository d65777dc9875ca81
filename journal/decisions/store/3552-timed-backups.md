# 3552: A branch backs itself up

**The problem.** Backups were left to a cron job at each of 2,400 shops, and nothing at headquarters said which had one.

| Option | For | Against |
| --- | --- | --- |
| A systemd timer around `treetop backup` | No new code. | One file, an admin token, nothing in a container, and the branch cannot tell headquarters. |
| The branch does it (chosen) | Its replies carry the warning `backup_old`. | The folder must be writable by the service. |

Two copies are kept, since the package's folder is on the data's disk unless someone mounts another. For the same reason none is taken that would leave under 1 GiB. Files are numbered and not dated, so a wrong clock cannot choose which is deleted.
An older copy goes only if the new one goes on from it, by the rule that `treetop backup` has. Otherwise two nights on an empty disk would delete the last trace of the old one.
