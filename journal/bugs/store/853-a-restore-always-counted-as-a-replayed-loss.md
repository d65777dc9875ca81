# Bug 853: a restore always counted as a replayed loss

**How it showed.** After a restore beside the note and `accept-loss`, the branch added nothing to `last=7d` (`restore-then-accept`).

**Found by** a model testing restores.

**Cause.** The restore opened a loss, which the note ended as replayed before its debts opened another. The acceptance wrote off only the second.

**Fix.** A new loss takes the place of one in which no batch came. A restore whose note knows of nothing later leaves none.

**Test.** `TestARestoreBesideItsNoteSpoilsOnlyWhatItLost`.

**Cost, and what is left.** None.
