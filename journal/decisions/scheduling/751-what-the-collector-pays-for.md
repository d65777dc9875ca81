# 751. What the collector pays for, and what saving costs

## The problem

On [the whole fleet](../../checks/692-the-whole-fleet.md) the collector with its barriers took 17% of the coordinator, allocation 8% and saving 3%. The heap profiles and metrics of that run showed why.

| | |
| --- | --- |
| live | 2.3 GB in 2.85M objects. 1.75M were the parts of 270,000 reports |
| one collection | about 1.2 s, or 0.4 µs an object. Most of that is misses of the cache in the runtime's own tables |
| garbage | 33 MB an answer, of which the heads and views made 4 in being saved |
| room | 0.7 GB at the end. Holes between small objects took 0.6 GB more |

So collecting costs (live objects) × (garbage) ÷ (room), and bytes without pointers are free. The aim was 3%.

## Each change

The rig is a real coordinator on two cores with 2,400 stand-ins. A pair is two fleets of 1,000 stand-ins, run side by side so that the host's noise is the same.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A round's reports and their values are cut from a **slab**. A view moves out of one when a sixteenth of it is no longer its own | objects for each report, with its ceilings and coverage | 5 | about 2 |
| | marking, s a collection on the rig (one run each, of builds that differ in more; the first had huge pages) | 0.58 | 0.48 |
| The heap is in huge pages | ms an answer, three pairs | 122, 100, 168 | 117, 96, 152 |
| | a pair of 800 | 161 | 157 |
| A collection starts at four fifths of the room, not two thirds | not measured alone; a sixth fewer by arithmetic | | |
| Heads are streamed without gob, and only those that changed are encoded. A save after a job's last reply serves its answer | MB of garbage a save, reckoned | about 3 | 0.1 |
| Views are saved with their values still packed | s in a run of the rig | 1.35 | 0.64 |
| Views note each report's snapshot and size, so the search for a branch's newest touches one report, not one in each view | not measured alone | | |

## Where it stands

**The aim is missed.** On the rig, collecting with its barriers takes 5 to 7%, allocation 8% and saving 2%.

But the rig's views do not fill the memory. On the whole fleet, `169161f5` spent 15%, and 23% in the later row with faults. A collection took about half as long as before, but only 0.6 GB came between two. Its heaps showed two causes:

- **Calls that had ended stayed in memory.** A connection's lists start in small arrays inside it, and those were not emptied when a list outgrew them. Each such call kept its reads, their old reports, and those reports' neighbours in the slab.
  An ended call now drops all that is its owner's. On the rig, what jobs allocate at their start stays at 2.5 MB, where it had risen to 9.
- **A branch was charged 60 KB,** and its shorthand alone takes 45. It is now charged 110.

With both, and `--memory 2600` so that the memory was full, the rig spent 11%. We have no such run from before them.

The default limit held for 9,600 stand-ins under overload: 7.1 GB of 7.7.

What is left is 21 MB of garbage an answer, upkeep included, and about 1.5M live objects. A read's ask, reply and source could be cut from a job's own slab, or be shared across the round.

## What lost, or was not built

- **`MADV_COLLAPSE` each second,** in place of advice given ahead. It also reaches the runtime's tables, but gave 155 ms against 156, and one call took 1.6 s.
- **Huge pages had lost in [630](630-what-a-reply-costs.md),** with −4 to 14% in runs one after another. Side by side all four pairs gained. A chase of pointers through 1 GB had suggested far more: 197 ns against 412.
- **Gathering a view into one block once it is quiet.** It would copy 10 MB for each operator's question. And a report often shares its ceilings with the next, which would keep the whole block in memory. So ceilings stay objects of their own.
- **Coverages in the slab.** Sources are compared with `==`, and that is how a second pin is noticed.
- **More room, by keeping fewer reports.** Half of the reports would halve the collections, but each dropped report comes back whole over a slow link, and the links set the wait.
- **Profile-guided optimisation.** In ms an answer, four pairs on a very busy host gave 123 and 176, 153 and 150, 103 and 99, and 107 and 113. The last two had the whole fleet's profile. In all but the second, stand-ins starved and one side refused questions.
  So a gain of 5% was not shown, though a small one is not ruled out. It would add 3.6 core-minutes to each cold build, since every package is compiled again.

## Wrong guesses

- We expected reports to be most of the garbage. They are a fifth. The rest is some forty places with 1 to 5% each.
- At first a view that left a slab gave each report its own objects. Most views of a busy coordinator are halved, so that would have undone the gain.
- Cheaper answers made the heads dearer: fewer answers shared a save.
