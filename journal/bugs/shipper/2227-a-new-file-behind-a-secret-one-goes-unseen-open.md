# Bug 2227: A new file behind a secret one goes unseen (open)

**How it showed.** In a test, a root-only file includes a glob, and a new file in it bypasses the spool with no gap. A file that had no directive is not watched either.

**Found by** the model that mended 2226.

**Cause.** Root's list (2226) has only the files that held directives when the keeper started.

**What was tried.** A set-up refuses such settings, and the doctor fails on them, so it takes an upgrade or a later `chmod`. The keeper's next start finds the file and records a gap. A gap for every secret file that includes another would hit sites that count everything.

**Test.** `setup.TestANewFileBehindASecretOneIsAGap`, which is expected to fail.
