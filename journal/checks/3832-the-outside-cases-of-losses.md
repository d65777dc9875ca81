# 3832. The outside cases of losses and wrong answers

A model that wrote none of the fixes ran the black-box cases on `ba697339`, with the real nginx 1.22, Varnish 7.1 and Squid 5.7 of Debian 12. A case passes only with its control.

| Cases | Passed |
| --- | --- |
| Inputs: three sets of layouts and files | 54 of 54 |
| Real caches, and what they count | 31 of 31 |
| Lost lines and batches | 8 of 8 |
| Lines, spools and imports | 40 of 41 |
| Disks, backups and restores | 28 of 28 |
| The folders of six releases | 1 of 1 |

No case gave a wrong answer. The same 162 passed again after [the split by cache](../decisions/shipper/3830-a-package-for-each-cache.md).

## The one that cannot run

`spool-misfit-lines-vanish` adds a field to the spool's `log_format`, and reloads nginx. The module has replaced that `log_format`, so the script finds nothing to edit, and stops before its trigger.

Three variants with the same traffic and judge took its place. In each, a reload gives the spool an `access_log` whose whole lines do not fit: in place of the module, beside it, and beside it under the old format's name.
Each gave an incomplete answer, and each control an exact one. Nobody else has read those variants. `TestAWholeLineOfASpoolThatDoesNotFitIsAGap` holds the rule in the suite.

## What the set-up needed

- **The module.** A wrapper loaded it for the cases that start nginx by hand, and the containers had its package. Without that `restore-leaves-roots-files` could not set up a spool ([check 3600](3600-the-promises-with-overlapping-rounds.md)). It now passes.
- **`/etc/hosts`.** `varnish-move-stops-counting` first stopped before the new release was installed. A tree from `debootstrap` has no such file, so Varnish could not resolve its `-T localhost`.
  With the file it passes. In a container with its own boot id that move ends incomplete, which the case allows, and its control ends exact.
