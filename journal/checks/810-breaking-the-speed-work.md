# 810. Breaking the speed work

The changes since `410c2c12` touch the search for peaks, reused messages, slabs, the saved heads, the store's log of changes and the oracle. They were read and run by someone who wrote none of them.
**No run gave a wrong total, a false bound or a lost batch.** The load was 30 to 460 on 32 cores, so no wait here means much.

## Found

| | Fault | How | Mend |
| --- | --- | --- | --- |
| 1 | A tally could miss changes for good, and so give a wrong answer. It must be catching up from pages that the log then drops, just as a nested prefix loses its code. That takes over 255 prefixes. | By reading. A test that holds the steps apart counted 63 of 192. | A dropped page's codes are not trusted. |
| 2 | A missing branch lost its bounds in older windows. A late request's short recap was completed from a record that had since gained edges, and so failed its id. | Seven answers of run 8101 fit it. A test shows it, though the record has no recaps. | A recap with doubted edges is sent in full. |
| 3 | `window-bounded`, as [tightened](../decisions/proof/771-edges-after-a-late-request.md), demanded a bound up to an end that only a late request had passed. | Four answers of run 8101. | The old waiver is back for that case alone. |
| 4 | It also took a coordinator whose clock was 20 minutes wrong as the witness of an edge. | All 33 cases of run 8107. The judge of `410c2c12` finds 10. | Such a witness counts only for the window that it answered. P30 allows 3 and 4. The record keeps 1,719 of 1,765 demands. |

Not mended: at `--memory 256`, a simulated rush on 300 branches of 200,000 counters has a p99 of 12.0 s, where `410c2c12` has 5.3. Large questions wait between rounds. At the default it is 1.9 s. That is one seed, 8106.

## Runs

None was repeated.

| Seed | What | Answers | Broken |
| --- | --- | --- | --- |
| 8101 | `lab check --crowds`, 40 branches, 625 faults | 15,763 | 2 and 3, and `recovers`: a replay was still under way, at two batches a second. All branches' batches had slowed severalfold at that moment, at a load of about 400 |
| 8107 | The same after mend 2, 36 branches, 591 faults, no lost disks | 4,328 | 4 |
| 8108 | `lab check`, 34 branches; the coordinator and two branches built with `-race` | 621 | No race. Six trials of `three-rounds` took too long on the clock |
| 8102 | The outside checker, 33 branches, `--memory-keys 40`, 165 faults | 1,234 | Nothing |
| 8103, 8104 | 33 branches upgraded from `410c2c12` and from `bae4d86b`, and restarted again. Windows across the upgrade, nested prefixes, filters and groups, all recounted | 824 after the upgrade | Nothing |
| 8105 | 520 stand-ins in huge pages at `--memory 320`, with faults and a coordinator's kill | 658 | It peaked at 342 MiB. That was before [ended calls were freed](../decisions/scheduling/751-what-the-collector-pays-for.md) |

- **The oracle** and that of `410c2c12` gave the same verdicts on 3,675 answers. Of those 2,675 were wrong by one count or by their last row, and all were caught. So were 2,632 more on repeated models.
- **Huge pages:** a coordinator of 600 branches starts in under 65 MB at any `--memory` from 256 to a million, and survives limits on address space on either side of what it asks for.
- The program builds for arm64, and the client for macOS and Windows.

Not tried: a quota on the processors, what niced plans cost on a busy host, and a census on real processes.

## Second reading of the tests

| Change | Verdict |
| --- | --- |
| Mutations and planted bugs that follow the code; renamed or moved tests; the packed lists, the heads, the sliding window, the obstacle that is renamed; the simulation's tests with `slowCosts` | As strict. |
| Poisoned messages; `TestGivingUpIsNotFast`; bug 505's test; the oracle's three fleets | Stricter. |
| Transcripts `stragglers` and `regions` | As strict: the same branches are left out, within 0.05 s. |
| Two plans at once in the least memory, and the transcript `planning` | Stricter on memory, but it accepts a slower product: 56 s for 39. |
| `window-bounded` | Stricter than at `410c2c12` on the whole: 1,719 demands for 462 in run 8107. Looser for a late witness, and by finding 4. |
| `TestLightQuestionsOnFullCoresLeaveNoOtherWithoutItsBranches` | New. Its limit went from 30 s to 40 after it took 30.3. It still demands an exact answer, which is its subject. |
| Four tests of the benchmark and one of the targets now run on the cheaper `DefaultCosts` | Lighter, and not listed. All five pass on the old costs too. |
| Three tests of large fleets are deleted | They ran only by a flag. Their 8 s pause of a coordinator of thousands has no successor. |
