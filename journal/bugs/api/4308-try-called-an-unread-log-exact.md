# Bug 4308: `try` called an unread log exact

**Found by** a model following leads.

**How it showed.** With 900 of 1,100 lines unreadable, it gave the wrong top as exact and certain, and exited with 0.

**Cause.** It wrote off every gap by itself (3160).

**Fix.** It writes off nothing, as an import does. No share of unread lines is safe, since one line may have the most bytes.

**Test.** The damaged line among the cases in `try_test.go`.

**Cost.** One damaged line makes the answer incomplete, and `--once` exits with 3.
