package item

// A branch's hottest key sets its roof, though most questions are about other keys. But that key was hot in the
// step before too, and the outline of that step shows that a question's keys were not. So a roof has tiers: the most
// that any key has gained, among those that had had at most so much in the step before (journal 3880).

// The first TieredCounters counters have tiers, since only those have outlines.
const TieredCounters = 2

// Each tier is for keys that had had half as much as those of the last.
const tierCount, levelsPerTier = 10, 4

// Tiers say that a key which had at most Before(t) in a roof's earlier batches has gained at most Most[t]. With a Top of 0 they say nothing.
type Tiers struct {
	Top  Level
	Most [tierCount]Level
}

// Before returns the most that the keys of a tier have had in the earlier batches.
func (t Tiers) Before(tier int) uint64 {
	return Level(max(int(t.Top)-(1+tier)*levelsPerTier, 0)).Ceiling()
}

// last returns the last tier that is for a key which had so much, or -1.
func (t Tiers) last(before uint64) (tier int) {
	for t.Top > 0 && tier < tierCount && before <= t.Before(tier) {
		tier++
	}
	return tier - 1
}

// After bounds the gain of any key that had at most so much in the earlier batches.
func (t Tiers) After(before uint64) Level {
	if tier := t.last(before); tier >= 0 {
		return t.Most[tier]
	}
	return Unbounded
}

// A ballot finds the leading key of one bucket in each step, by a majority vote. All that matters is
// that a key has had at least its votes. Any other key may have had nothing, and so counts for every tier.
type ballot struct {
	leader, votes uint64
	// The last step's leader has gained own since, and all other keys others. It counts for the first so many tiers.
	lastLeader, own, others uint64
	tiers                   int
}

// add takes an increment. It returns a bound on the key's gain in the step, and how many tiers that counts for.
func (b *ballot) add(id, increment uint64) (gain uint64, tiers int) {
	switch {
	case id == b.leader:
		b.votes = min(b.votes+increment, MaxValue)
	case increment <= b.votes:
		b.votes -= increment
	default:
		b.leader, b.votes = id, increment-b.votes
	}
	if id == b.lastLeader {
		b.own = min(b.own+increment, MaxValue)
		return b.own, b.tiers
	}
	b.others = min(b.others+increment, MaxValue)
	return b.others, tierCount
}

// tierAmounts are Tiers with exact figures. Entry n of most is for the keys that count for just the first n tiers.
type tierAmounts struct {
	top  Level
	most [1 + tierCount]uint64
}

// of returns the most that a key of some tier has gained.
func (a *tierAmounts) of(tier int) (most uint64) {
	for _, gain := range a.most[1+tier:] {
		most = max(most, gain)
	}
	return most
}

// closeBallots starts a new step in one counter's ballots, and returns its amounts.
func closeBallots(ballots []ballot) (next tierAmounts) {
	for i := range ballots {
		next.top = max(next.top, LevelOf(ballots[i].votes))
	}
	tiers := Tiers{Top: next.top}
	for i, b := range ballots {
		ballots[i] = ballot{lastLeader: b.leader, tiers: 1 + tiers.last(b.votes)}
	}
	return next
}
