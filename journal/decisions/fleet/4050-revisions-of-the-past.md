# Decision 4050: a branch numbers the changes to its past

**Problem.** Headquarters guessed when a stored total had gone stale, from signs in its memory and a timer that doubled. Nine cases showed a `stored` report that lacked lines.

**Choice.** The committer logs a revision in the entry of the batch that causes it: a number, and the time that it touches. The mark keeps them. Every read of the store judges each entry by them, so no caller can forget to. The keeper's memory now decides only when to ask, and never what is whole.

| Question | Options | Why |
| --- | --- | --- |
| What numbers a revision? | the `seq`; the generation and `seq`; **the time in milliseconds, or the last number plus one** | A `seq` starts again on a new disk. The store does not know its generation, and a restored disk would tell its old revisions under a new one. A time goes on rising across disks, and one disk's never fall whatever its clock does. A coordinator's last number is a floor too. |
| One revision, or a list? | the last number with the earliest time ever touched; **up to 32, each with both ends** | With one, a late line would put a year-old import's months in doubt again, also those that no branch keeps any more. |
| A list that is too long | join; **drop those 30 days older than the last, and only then join** | A shop that is off at night makes one each morning. Joined spans would grow over months that cannot be fetched again. Dropping is safe because each coordinator writes the flaw into the entries within 30 s. The branch only joins, since it cannot know what has been heard. |
| Lines just after midnight | a revision each hour; **none for a minute after a period's end** | An entry that was read within that minute is not whole instead. The keeper waits two. |
| A replay | a revision; **none** | A branch refuses windows that overlap a replay, so the stored entries would stay in doubt for good. The note passes on the lost disk's revisions, with their numbers. |
| The same logs imported on a new disk | doubt for good; equal counts end any doubt; **equal counts end only the doubt of a revision made after the loss** | The second was my first design. It is wrong: a backup from before an import has the same counts as the stale entry. |
| Entries of b2086de3 | all in doubt; **whole, and each fetched once more** | Doubt would lose every month of a lost disk or a removed shop. A branch's old gaps and late lines count as revision 1, which those entries lack. [Bug 4060](../../bugs/fleet/4060-an-older-build-left-a-stale-total.md) has since made them need proof. |

**Wrong guesses.** At first every gap and late line was a revision, also in the hour under way. A log that is often out of order would have filled the list, and joins would have put whole days in doubt. The keeper first asked only branches that are `up`. One with a gap is `behind`, so its month stayed in doubt and was never fetched. An older test found that.

A full list first joined the two revisions that were made closest together. A model testing this showed that 33 small backlogs then put an imported month in doubt again, under a later number, which a branch with a retention cannot end. Now the two that touch the least time are joined (`TestSmallRevisionsPutNoEarlierImportInDoubtAgain`). A day that they touch can still be put in doubt needlessly.

**Cost.** A request has one more field, and a reply one more, each a bit in shorthand. A revision crosses the link once, in about 25 bytes. A log's batch takes 62 ns more, whatever its size. Whenever a period ends or a branch connects, the keeper reads up to 460 records, at 1.2 to 1.8 ms each for 2,400 branches. It no longer asks all branches again each time that a period's age doubles.

**What is left.**

- A revision that no coordinator has heard is lost if both the disk and the note are.
- A backup of totals that is restored without the store's own files lacks the flaws of revisions which the mark has dropped since. That takes over 32 revisions and 30 days.
