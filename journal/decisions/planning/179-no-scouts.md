# The scouts are deleted

An item that every branch holds can climb past τ while it is far down every branch's list, so that no branch volunteers it. The scouts were a few fast branches that kept a deep report up to date, in which a watch looked for such items.
[Journal 113](113-what-each-rule-of-the-plan-is-worth.md) kept them for `compound`, where they raised the familiar questions that take one round from 94.2% to 99.2%. No target asks for that on hard traffic.

On ordinary traffic 99% must take one round. We tried its worst edge, with `lab sim --branches 600 --counters 30000 --rate 30 --shape morning --seed 114 idle,for=60s load,operators=400,rushes=0s,dashboards=0,for=6m`:

| In one round | Familiar, small | Familiar, large | First-time, small |
| --- | --- | --- | --- |
| with scouts (`6117e0a`) | 600 of 600 | 65 of 65 | 72% |
| **without** | 598 of 599 | 63 of 65 | 70% |

So they went, with 250 lines. `plan` still has about 3,750. The lender and the listing of narrow prefixes stay: on hard traffic the first saves a second copy of a view's ceilings, and the second is a fifth of a first-time question's median.
