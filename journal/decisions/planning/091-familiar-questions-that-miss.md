# Why familiar questions still missed

## The problem

[Entry 85](085-crowds-and-first-rounds.md) left large familiar questions at up to 1.9 s, `drifting` and `compound` short of their share in one round, and a second round
while a region flapped. For each familiar question that took two rounds we printed the survivors: their totals, their holders, their excess in the last reports, and what the watches
had seen of them. For the slow ones of one round we looked at the bytes. There were six causes. All figures are from `treetop lab sim`, and waits are in seconds.

## 1. Items that no branch can see climbing

Nearly every survivor was held by most branches and had never been volunteered. An item that reaches τ over 2,400 branches gains τ/2,400 at each. That is below the sixteenth of
its items that a branch watches, and no more than chance gives to hundreds of others. It shows only in the sum.

**Scouts.** Up to 64 branches on fast links keep a report without names up to date as part of their watch, and the coordinator scores the fingerprints that rise at several of them
(`scouts.go`). The protocol did not change. The score is the part of a ceiling that is new, whose mean is at most the growth of the total for any item that keeps in step. So one
rule serves requests and bytes, and young counters and old. A scout cannot add to a score twice running, so one rogue cannot make a climber.

| `--branches 160 --counters 20000 --seed 3 idle,for=2m load,for=30m` | Small in one round, of 492 | Large in one round, of 60 | Worst large | 128 Kb/s links, up |
| --- | --- | --- | --- | --- |
| `drifting`, before and after | 97.6%, **100%** | 90%, **98%** | 1.78, **1.25** | 1.90%, 1.91% |
| `morning` | 98.8%, **99.8%** | 90%, **97%** | 1.86, **1.26** | 2.35%, 2.36% |
| `compound` | 90.4%, **99.4%** | 67%, **98%** | 1.93, **1.48** | 2.99%, 2.93% |

At 2,400 branches of `mixed` the coordinator took 0.221 cores before all of this entry and 0.223 after. The model does not charge for the scoring itself.
**The lab flatters the scouts:** their 32,768 ceilings cover all of a small branch, and under 1% of one with 5M counters. We have not measured them at that size.

A view of a few regions was then offered mostly the newcomers of other regions, which filled its quota of 64. Now a newcomer counts in full only if one of the view's branches saw it first. On `crowded-churning`
(seed 4) the share in one round went from 87.9% to 96.4% with scouts and causes 2 and 3, and to 98.0% with this. A quota of 256 gave 98.6%, and nothing on `churning`; we kept 64.

## 2 and 3. Names that waited, and ceilings that were loosened for nothing

A large first question leaves hundreds of items to be named, and only a view that had been asked about twice was refreshed. Now any view is, while upkeep has half of its reserve.

A difference shifted all ceilings up a level as soon as more had risen than were loose. After an exact report none is loose, so one ceiling that rose loosened all others by up to a quarter, and items at 0.85 of
the slack survived although nothing had changed. Now a shift must spare a sixteenth of the ceilings.

| Worst of 63 large familiar questions, 160 branches, seed 1 | `mixed` | `lopsided` |
| --- | --- | --- |
| with scouts | 1.57 | 1.57 |
| and a refresh after the first question | 0.80 | 1.42 |
| **and fewer shifts** | **0.80** | **1.12** |

## 4. Names of 16 bytes

A second round names whole ids, and every later name must be as long as its base's. So a view that grew from 130 names to 4,000 sent 62 KB down each link. It now sends all names anew and short if that is cheaper,
which the protocol already allowed.

| `crowded-churning`, 100 branches, the first 5 minutes; seeds 5, 6 and 7 | Worst small familiar | Small first-time in one round | Links, down |
| --- | --- | --- | --- |
| before this entry | ∞, 2.05, 1.79 | 45%, 75%, 71% | 8.2, 7.3, 8.1% |
| with all the other changes | ∞, ∞, 1.72 | 50%, 79%, 86% | 8.3, 8.9, 7.7% |
| **and short names** | **1.42, 1.08, 0.97** | **63%, 95%, 95%** | **4.4, 2.4, 3.7%** |
| and "Let a refresh for new names overdraw the allowance" | ∞, 1.80, 1.58 | 30%, 39%, 53% | 5.4, 3.4, 3.5% |

The overdraft lost, probably because the surveys then had to wait. A field that shortens a base's names in place would also help when only a few are added. An older branch would refuse it, so it needs a new protocol version, and we did not build it.

## 5 and 6. A branch that was away

A view that was made while a branch was away knew none of its items, and they survived when it returned. Such a view now asks that branch for a report as soon as it is back.
And a question that had waited 1.35 s for a branch in vain went on to open its survivors, although it could not be exact. It now leaves up to one for every four rows to a refresh. **That has a price:** such
an answer may omit an item of the top k, which only `unlisted_upper` then bounds.

At 2,400 × 10,000 counters with 400 operators (seed 9104, the phases of `scripts/targets`), the worst of about 200 small familiar questions, against a target of 1.5 s:

| A region is slow | flaps | is cut | is killed | is throttled | A coordinator is killed |
| --- | --- | --- | --- | --- | --- |
| 1.38 | 1.44 | 1.41 | 1.38 | **3.25** | 1.20 |

## Every kind of traffic

These are of "Replace a scout whose link has slowed…", on seeds that we had not used, with 10,000 counters and 100 updates a second at each branch. Every answer was checked, and none was wrong.
A cell is the median and the worst finite wait, `+n` counts infinite waits, and bold is past the target. "One round" is for small questions, familiar and first-time. "Link" is the use of the 128 Kb/s links, up and down.

**2,400 branches:** `--seed 9101 idle,for=2m load,for=6m`. The classes have about 80, 11, 27 and 3 questions, so **this can show a miss, but cannot confirm a p99**.

| Traffic | Familiar, small | Familiar, large | First-time, small | First-time, large | One round, % | Link, % |
| --- | --- | --- | --- | --- | --- | --- |
| *target, ordinary* | *0.9* | *1.5* | *1.2, 2.2* | *4.5* | *99* | *5* |
| `shared` | 0.65, 0.77 | 0.75, 0.84 | 0.74, **1.33 +1** | 0.92, 2.31 | 100.0, 96 | 1.5, 1.2 |
| `mixed` | 0.66, **1.05** | 0.74, 0.87 | 0.77, **1.31 +1** | 1.47, 2.61 | 100.0, 96 | 1.3, 1.4 |
| `lopsided` | 0.68, **1.05** | 0.71, 0.74 | 0.74, 1.72 | 1.84, 2.93 | 100.0, 84 | 1.2, 1.6 |
| `drifting` | 0.66, 0.78 | 0.75, 1.44 | 0.73, **1.27 +1** | 1.54, 2.61 | 100.0, 96 | 1.4, 1.4 |
| `steep` | 0.65, 0.73 | 0.71, 0.95 | 0.70, 1.46 | 1.49, 2.40 | 100.0, 100 | 1.2, 1.4 |
| `morning` | 0.66, **1.02** | 0.76, **2.03** | 0.74, **1.29 +1** | 1.51, 2.66 | 100.0, 96 | 1.4, 1.4 |
| *target, hard* | *1.8* | *3* | *2.5, 6* | *12* | *95* | *10* |
| `buried` | 0.66, 1.07 | 0.74, 0.89 | 0.81, 1.52 | 2.23, 2.44 | 100.0, 92 | 1.1, 1.8 |
| `disjoint` | 0.66, 0.92 | 0.74, 0.89 | 0.79, 1.60 | 2.24, 2.70 | 100.0, 92 | 1.1, 1.8 |
| `shallow` | 0.67, 0.98 | 0.77, 1.10 | 0.75, **1.79 +1** | 1.55, 3.64 | 100.0, 93 | 1.4, 1.6 |
| `young` | 0.66, 1.04 | 0.77, 1.28 | 0.74, **1.32 +1** | 1.51, 3.40 | 100.0, 96 | 2.2, 1.6 |
| `churning` | 0.66, 0.77 | 0.90, 1.58 | 0.73, **1.16 +1** | 1.49, 3.24 | 100.0, 96 | 1.9, 1.8 |
| `crowded` | 0.75, **2.01** | 0.78, 1.08 | 0.98, **3.86 +1** | 2.26, 3.24 | 100.0, 82 | 3.9, 3.2 |
| `scattered` | 0.72, 0.91 | 0.98, 1.24 | 0.95, 2.46 | 2.43, 2.73 | 100.0, 76 | 2.7, 2.5 |
| `compound` | 0.73, 1.48 | 1.55, 2.96 | 1.40, 2.05 | 1.64, 3.22 | 96.3, 56 | 2.1, 3.7 |
| `crowded-churning` | 0.73, 1.30 | 0.82, 1.32 | 1.13, **4.29 +1** | 1.55, 5.78 | 100.0, 75 | 3.8, 3.3 |
| `crowded-buried` | 0.70, 1.46 | 1.56, 1.68 | 1.34, 2.28 | 1.56, 3.05 | 100.0, 44 | 1.4, 3.2 |
| `crowded-disjoint` | 0.73, **2.90** | 0.80, 1.22 | 1.62, 2.89 | 1.76, 5.61 | 97.5, 35 | 1.5, 4.1 |
| `shallow-buried` | 0.67, 1.01 | 0.77, 1.27 | 0.91, 2.88 | 1.57, 2.45 | 100.0, 80 | 1.4, 2.1 |
| `crowded-shallow` | 0.72, 1.36 | 0.80, 1.25 | 0.87, 2.66 | 1.27, 1.58 | 100.0, 71 | 1.8, 1.4 |

**96 branches:** `--seed 9102 idle,for=2m load,for=65m`, with 1,074, 111, 254 and 28 questions. The first column has the p99 in place of the worst.

| Traffic | Familiar, small | Familiar, large | First-time, small | First-time, large | One round, % | Link, % |
| --- | --- | --- | --- | --- | --- | --- |
| *target, ordinary* | *0.9* | *1.5* | *1.2, 2.2* | *4.5* | *99* | *5* |
| `shared` | 0.62, 0.69 | 0.62, 0.96 | 0.66, 1.84 | 0.84, 3.88 | 100.0, 99 | 1.4, 1.0 |
| `mixed` | 0.63, 0.76 | 0.63, 0.76 | 0.68, 1.65 | 0.93, 4.15 | 100.0, 89 | 1.4, 1.4 |
| `lopsided` | 0.62, 0.76 +1 | 0.62, 0.96 | 0.70, **2.53 +1** | 1.25, **7.27** | 100.0, 76 | 1.1, 1.2 |
| `drifting` | 0.63, 0.77 | 0.63, 0.94 | 0.68, 1.65 | 1.08, 4.09 | 100.0, 89 | 1.6, 1.5 |
| `steep` | 0.63, 0.74 | 0.63, 0.82 | 0.67, 1.63 | 0.93, 4.10 | 100.0, 89 | 1.3, 1.3 |
| `morning` | 0.63, 0.77 | 0.63, 1.17 | 0.67, 1.66 | 1.27, 4.12 | 100.0, 87 | 1.8, 1.6 |
| *target, hard* | *1.8* | *3* | *2.5, 6* | *12* | *95* | *10* |
| `buried` | 0.62, 0.78 | 0.63, 1.16 | 0.68, 1.91 | 1.15, 4.46 | 100.0, 85 | 1.2, 1.4 |
| `disjoint` | 0.62, 0.76 | 0.63, 1.15 | 0.68, 1.91 | 1.16, 3.68 | 100.0, 85 | 1.2, 1.4 |
| `shallow` | 0.63, 0.75 | 0.63, 0.89 | 0.69, 1.87 | 1.19, 5.08 | 100.0, 85 | 1.4, 1.5 |
| `young` | 0.63, 0.82 | 0.63, 1.56 | 0.68, 1.90 | 1.03, 4.14 | 99.5, 88 | 2.1, 1.7 |
| `churning` | 0.63, 0.83 | 0.63, 1.71 | 0.67, 1.64 | 1.11, 3.81 | 99.5, 89 | 2.1, 1.7 |
| `crowded` | 0.63, 1.07 | 0.63, 1.44 | 0.70, 3.12 | 0.71, 3.92 | 99.9, 81 | 2.2, 1.5 |
| `scattered` | 0.63, 0.80 | 0.63, 1.45 | 0.70, 1.96 | 1.32, 3.63 | 99.7, 82 | 2.1, 1.8 |
| `compound` | 0.63, 0.80 | 0.63, 1.51 | 0.71, 1.89 | 1.32, 5.00 | 99.5, 81 | 2.0, 1.8 |
| `crowded-churning` | 0.63, 1.38 | 0.62, 1.62 | 0.70, 1.94 | 0.92, 3.53 | 97.7, 77 | 2.1, 1.6 |
| `crowded-buried` | 0.62, 0.75 | 0.62, 1.19 | 0.74, 2.31 | 1.44, 5.16 | 99.7, 70 | 1.2, 1.8 |
| `crowded-disjoint` | 0.63, 0.83 | 0.63, 1.28 | 0.87, 2.16 | 1.48, 4.28 | 99.6, 52 | 1.5, 2.3 |
| `shallow-buried` | 0.62, 0.80 | 0.65, 1.17 | 0.70, 2.00 | 1.13, 5.69 | 99.8, 85 | 1.4, 1.5 |
| `crowded-shallow` | 0.63, 0.85 | 0.63, 0.94 | 0.71, 2.11 | 0.77, 3.78 | 99.8, 79 | 1.8, 1.5 |

## What is still missed

- **The first seconds of a throttle.** On 240 branches, 8 of 12 throttles held a familiar question for 3.9 to 5.5 s, and 9 did before this entry. A branch that is working gets 4 s, and the link layer counts as work a request that has
  not left yet, or any long message that is getting through. With only the branch's own word counted, and that only until its reply is ready, the worst was 1.54 s; ignoring all signs gave the same. We tried both in the simulation alone and kept neither:
  the same signs keep an answer exact when a read waits for its link's credit, and we have not measured that side.
- **Two coordinators.** A view that the other one answered 9 s ago is familiar to the operator and new to this one. One such question took 2.13 s with nothing failing.
- **Small familiar questions of 1.02 to 1.05 s** on three ordinary presets at 2,400 are one question each, of one round, held up by a single branch. The large one of 2.03 s on `morning` had one survivor.
- **A few regions of a crowd** (`crowded`, `crowded-disjoint`) took 2.0 and 2.9 s once each, to send 12 and 23 KB of names.
- **The `+1` at 2,400** is a question that came 0.1 s after a first top 1,000, and was refused. On `mixed` the old code refuses it too.
- **On `lopsided` at 96**, a first top 1,000 took 7.3 s of one link, which was then late for two other questions. The old code does the same.
