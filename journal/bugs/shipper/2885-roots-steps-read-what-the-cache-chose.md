# Bug 2885: root's steps read what the cache's user chose

**How it showed.** `ask-squid` read the settings that the spool's attribute named, which Squid's user may set. Varnish's stop step followed links in the worker's folder. Either user could have had root open a device, or read without end.

**Found by** a model testing the spools of Squid and Varnish.

**Cause.** Both steps reused code that had run with no privileges.

**Fix.** Varnish's shared files are opened within the working folder, and only if they are regular. As root, `ask-squid` reads Debian's settings, and others only if root alone can change them and each folder above them. It still asks the noted address, as Squid's user could itself.

**Test.** `varnish.TestNoLinkLeadsOutOfAWorkingFolder` and `setup.TestRootTakesNoSettingsThatSquidsUserCanHaveChosen`.
