# Bug 2864: a deleted folder kept nginx from starting

**How it showed.** After `rm -r /var/spool/treetop` the keeper's unit failed for good with `226/NAMESPACE`, and `nginx -t` failed until a set-up or a reboot. The loss was a gap.

**Found by** a model using the package under systemd.

**Cause.** `ReadWritePaths` demanded the folder, even for the commands that make it again.

**Fix.** The path is optional, as it is for the shipper. Under systemd 252 the folder and the spool were then back when we looked, after 18 s, and `nginx -t` passed.

**Test.** `deploy.TestTheKeeperCanStartToMakeADeletedFolderAgain`, which reads the unit. No test of the project's runs systemd.
