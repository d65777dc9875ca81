# 3770: The manual, rewritten and followed as a new user

**The problem.** The users' pages gave rules and rare cases before any recipe, and used words that nobody searches for, such as *mend* and *set-up*. All docs had 71,200 words, against a budget of 50,000.

**What was chosen.** The guide goes by task, with one runbook and 20 terms. Rare cases are tables in the reference. Shortening each sentence in place was rejected, since that is how the earlier pages had become riddles. Most words went with what `--help` and `openapi.yaml` already say, and with the changelog's lists of fixes.

| Part | Words before | After the rewrite |
| --- | --- | --- |
| README | 900 | 600 |
| Changelog | 6,414 | 1,913 |
| Guide | 8,458 | 6,576 |
| Reference, without the promises | 15,498 | 10,839 |

The changelog's rows for the rarest cases of 0.1.0 and 0.2.0 were dropped, as were those that nginx's module has made obsolete. Commit `ba697339` has them, and the old pages.

**The check.** In a fresh clone, beside Debian's nginx, the guide's blocks of commands were run as they stand: `try`, a fleet of one, HTTPS and tokens, settings, invitations, an import, a followed log, the questions, a backup and a restore. `make dist` and the demo ran too. The steps that need systemd were not run by hand. The tests of `deploy` cover the package.

**What it found.**

- The manual's `access_log` line, pasted beside nginx's stock one, makes nginx log each request twice to one file. Both lines counted, the answer was exact, and `doctor` said nothing. That is bug 3831. The test of that line had no stock line beside it.
- Once the pages were in folders, the test of the packaged manual read only the changelog. It now reads every page.
