# A sliding window is one view

## The problem

A view was named by its window's edges. So every five minutes each panel on `last=15m` was a first-time question, all in the same second, and left a view behind that was
refreshed for an hour. `also` made yet another view. A dashboard was refused more often the longer it was open.

## Chosen: name a window by the age of its edges

"Three steps ago", "the last midnight" and "thirty days before that" are ages. They stay the same as time passes, so `last`, "today", a retention's start and a
Grafana that sends `since` with `widen` all keep their view, with no parameter to say so. A window that stands still grows older, and its view is moved to the new age when it is next asked for.
`also` is no part of the name. A branch sends its first report on the new window as a difference from its last on the old one.

On 160 simulated branches (seed 502), with four dashboards of 16 panels:

| | Exact | A panel's median | Views |
| --- | --- | --- | --- |
| named by edges | 98.9% | 1.12 s | 301 |
| **named by ages** | **100%** | **0.77 s** | **157** |

## The loser: making the next step ready

The baseline at which a window will next start exists five minutes early, so upkeep can learn the next view before anyone asks. Commit `a94bb7e` does that.
On 60 simulated branches of 100,000 counters at 600 updates/s (seed 505):

| | A panel's p99 | The slowest links, up |
| --- | --- | --- |
| with the next step made ready | 1.48 s | 9.9% |
| **without** | **1.40 s** | **6.7%** |

The names carry over well enough by themselves. What a step costs is the new values, which no preparation can send before the snapshot is taken. It was removed in `b3d2ff4`. **That was a mistake: see [145](145-upkeep-that-never-ran.md).**

## One rule for the cache

When memory ran short, every idle view first lost most of its reports, the dashboards' among them, before any that had been asked once lost the rest.
A panel then cost 590 bytes where it had cost 95. Now the view that is worth least for each byte always gives first.

## What went wrong

An edge that falls on midnight has two ages. Once a day every `last` panel took the other, and was first-time. A view now guides any question whose window is where its own has slid to.
A dashboard that is first opened in just those five minutes is still first-time twice.
