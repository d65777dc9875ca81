# Bug 2448: A closed folder cut Squid off unseen

**How it showed.** The spools' folder was given the mode 750, and Squid restarted. An exact answer had 5 requests for 35.

**Found by** a model testing the operator's tools.

**Cause.** The keeper judged the rights to the spool, and not to its folders.

**Fix.** It judges those too.

**Test.** `setup.TestAClosedFolderCutsASpoolOff`.

**Cost.** A folder with an ACL is not judged. [2452](2452-a-keeper-that-is-shut-out-records-no-loss.md) followed.
