# Bug 1652: a bypass between two looks, or at a Squid of several processes

**How it showed.** A bypass that was loaded and then taken out of the files, with no second reload, was no gap if no look fell between. At a Squid of several processes the gap ended with the edit.

**Found by** a model mending bypasses, as a limit of its mend.

**Cause.** The keeper read the settings every 10 s. It knew a load of Squid's by its sockets, which several processes keep through a reload.

**Fix.** Between looks it reads the known files five times a second, and lists the processes only if they have a bypass. It records a loss there only for a load that is new since the last clean look. Squid's log daemons stand for shared sockets.

**Test.** `deploy.TestABypassThatIsInTheSettingsOnlyBetweenTwoLooksIsAGap` and `setup.TestALoadOfASquidOfSeveralProcessesIsKnownByItsLogDaemons`. With a real Squid of two workers, a plain reload was no loss. A bypass that was in the file for 3 s was one until the next reload.

**Cost, and what is left.** A reading of Debian's default site and `mime.types` takes 1.2 ms, or 0.6% of a core. The keeper rests at least twenty times as long as a reading took. A script that edits, reloads and undoes within one rest is still missed, and a Squid of several processes with no `daemon:` log still shows no load.
