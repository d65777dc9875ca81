# Bug 1652: a bypass between two looks

**How it showed.** A bypass that was loaded and then taken out of the files was no gap if no look fell between.

**Found by** a model mending bypasses, as a limit of its mend.

**Cause.** The keeper read the settings every 10 s.

**Fix.** Between looks it reads the known files five times a second, and lists the processes only if they have a bypass. It records a loss there only for a load that is new since the last clean look.

**Test.** `deploy.TestABypassThatIsInTheSettingsOnlyBetweenTwoLooksIsAGap`.

**Cost, and what is left.** A reading of Debian's default site and `mime.types` takes 1.2 ms, or 0.6% of a core. The keeper rests at least twenty times as long as a reading took. A script that edits, reloads and undoes within one rest is still missed.
