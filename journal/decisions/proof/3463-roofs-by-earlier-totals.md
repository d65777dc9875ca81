# 3463. A lead for more certain rows: roofs by a key's earlier total (not built)

With 1% away, 76 to 85% of small questions' rows are certain for all time, and the aim is 93%. [691](691-why-rows-are-in-doubt.md) found the cause: one roof, set by the branch's hottest key, covers the minutes since its last outline.
We found no way to lower that at the coordinator alone. The newer report on all keys has no keys for its ceilings, so it cannot say that the hot ones lie outside a prefix.

**The lead.** Let a recap have a few roofs for each counter: the most that any key has gained in the step, among those whose total before it was under each of some levels. Under a narrow prefix the outline bounds nearly every key far below the hottest, so a far lower roof holds for it.
That is a few bytes, where 691's list of keys was ten times a recap. Under steady traffic it would come near 691's column for roofs of 0, which meets the aim. A key that is new and hot would spoil it for that step.

**Why it is not built.** The store's meter would need each key's earlier total on the path of every update, and a sketch for each level. The stand-ins and the simulation need the same, and the proof a new kind of piece. None of it has been measured.
