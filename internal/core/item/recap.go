package item

import "slices"

// A Recap is what a branch says of its own past at one snapshot: where its windows
// start, and how much its last batches have added. It changes only a few times in a step.
type Recap struct {
	// Step is the start of the step in which the snapshot was taken, in Unix seconds.
	Step  int64
	Edges Edges
	// Further has the edges that are not among window.Edges, such as the starts of the fleet's own days and months, and
	// those that only a gap keeps out of Edges. They hold for any window that none of Gaps touches.
	Further Edges
	// Gaps has the first and last second of each of at most MostGaps periods.
	Gaps [][2]int64
	// Doubted has those that are left out only because the request's time did not confirm the branch's, as when it came late.
	Doubted Edges
	Roofs   []Roof
	// Losses counts those that the branch's disk has learned of.
	Losses uint64
}

// MostGaps is how many periods a Recap has for all its gaps.
const MostGaps = 4

// An Edge says that Seq batches come before a Time, and that the branch knows of nothing amiss in the window from then on.
type Edge struct {
	Time int64
	Seq  uint64
}

// These take a time's place in an Edge: where a question without a window starts, and where a window does that has only an end.
const NoWindow, NoStart = 0, 1

// Edges are in no order. They never change once they are shared.
type Edges []Edge

// At returns how many batches come before a time, if that is known.
func (edges Edges) At(time int64) (seq uint64, known bool) {
	for _, e := range edges {
		if e.Time == time {
			return e.Seq, true
		}
	}
	return 0, false
}

// A Roof bounds what the batches after SinceSeq have added, up to Seq or, if it is Open, up to the snapshot.
type Roof struct {
	SinceSeq, Seq uint64
	Open          bool
	// For each counter, no key has had more than Most, and all together no more than Sum, which may be Unbounded.
	Most, Sum [MaxCounters]Level
	// Full means that a key may also have had Most without its name, as OtherKey.
	Full bool
	// Tiers go by what a key has had in the Earlier batches, which are the last so many up to SinceSeq.
	Tiers   [TieredCounters]Tiers
	Earlier uint64
}

// Unbounded stands in place of a level for a value that may be beyond the scale.
const Unbounded Level = 255

// LevelAbove is LevelOf for any value. It is Unbounded beyond the scale.
func LevelAbove(v uint64) Level {
	if v > MaxValue {
		return Unbounded
	}
	return LevelOf(v)
}

// Plus returns a level that bounds the sum of two values, each at most its level.
func (l Level) Plus(other Level) Level {
	if max(l, other) >= Levels {
		return Unbounded
	}
	return LevelAbove(l.Ceiling() + other.Ceiling())
}

// With mostBuckets, chance adds about a 4,000th of the step's traffic to a roof.
const leastBuckets, mostBuckets, keysPerBucket = 1 << 4, 1 << 12, 32

// A Meter makes a branch's roofs as its batches arrive, with no memory for each key. It adds up the
// increments of the open step by a hash of the key. No key can have had more than the fullest bucket.
type Meter struct {
	buckets                 []uint64
	ballots                 [TieredCounters][]ballot
	counters, width         int
	open, previous, earlier amounts // earlier has all the closed steps
	told                    []Roof
}

// amounts is a roof with exact figures, which stop just above MaxValue.
type amounts struct {
	sinceSeq  uint64
	most, sum [MaxCounters]uint64
	tiers     [TieredCounters]tierAmounts
	// batchesBefore is how many the step before had.
	batchesBefore uint64
}

func capped(v uint64) uint64 { return min(v, MaxValue+1) }

// NewMeter returns one that is to be given every increment after batch seq.
func NewMeter(counters int, seq uint64) *Meter {
	none := amounts{sinceSeq: seq}
	m := &Meter{buckets: make([]uint64, counters*leastBuckets), counters: counters, width: leastBuckets, open: none, previous: none, earlier: none}
	for c := range min(counters, TieredCounters) {
		m.ballots[c] = make([]ballot, leastBuckets)
	}
	return m
}

// Fit makes room for so many keys. Both halves of a bucket that is split keep all its sum.
func (m *Meter) Fit(keys int) {
	for ; m.width < min(keys/keysPerBucket, mostBuckets); m.width *= 2 {
		m.buckets = slices.Concat(m.buckets, m.buckets)
		for c, ballots := range m.ballots {
			m.ballots[c] = slices.Concat(ballots, ballots)
		}
	}
}

// Add takes an increment of at most MaxValue. A key must always have the same hash, and no other key that one.
func (m *Meter) Add(hash uint64, counter int, increment uint64) {
	place := int(hash & uint64(m.width-1))
	if counter < TieredCounters {
		gain, tiers := m.ballots[counter][place].add(hash, increment)
		most := &m.open.tiers[counter].most[tiers]
		*most = max(*most, gain)
	}
	bucket := &m.buckets[place*m.counters+counter]
	*bucket = min(*bucket+increment, MaxValue)
	m.open.most[counter] = max(m.open.most[counter], *bucket)
	m.open.sum[counter] = capped(m.open.sum[counter] + increment)
}

// Cut closes the open step after batch seq.
func (m *Meter) Cut(seq uint64) {
	if seq == m.open.sinceSeq {
		return
	}
	for c := range m.counters {
		m.earlier.most[c] = capped(m.earlier.most[c] + m.open.most[c])
		m.earlier.sum[c] = capped(m.earlier.sum[c] + m.open.sum[c])
	}
	m.previous, m.open, m.told = m.open, amounts{sinceSeq: seq, batchesBefore: seq - m.open.sinceSeq}, nil
	clear(m.buckets)
	for c, ballots := range m.ballots {
		m.open.tiers[c] = closeBallots(ballots)
	}
}

// Roofs returns those of all that the meter has had, of the last closed step, and of the open one. The caller must not change them.
//
// Each change costs bytes on a reply. So the open step's starts at a quarter of the last step's, and when
// any of its figures is passed, they all leave room for half as much again. Within a step none ever falls.
func (m *Meter) Roofs() []Roof {
	if m.told != nil && m.told[2].holds(&m.open) {
		return m.told
	}
	all, closed, open := Roof{SinceSeq: m.earlier.sinceSeq, Open: true}, Roof{SinceSeq: m.previous.sinceSeq, Seq: m.open.sinceSeq}, Roof{SinceSeq: m.open.sinceSeq, Open: true}
	levels := func(earlier, previous, present uint64) (all, closed, open Level) {
		open = LevelAbove(max(present, min(max(present+present/2, previous/4), MaxValue)))
		return LevelAbove(earlier).Plus(open), LevelAbove(previous), open
	}
	for c := range m.counters {
		all.Most[c], closed.Most[c], open.Most[c] = levels(m.earlier.most[c], m.previous.most[c], m.open.most[c])
		all.Most[c] = min(all.Most[c], Levels-1)
		all.Sum[c], closed.Sum[c], open.Sum[c] = levels(m.earlier.sum[c], m.previous.sum[c], m.open.sum[c])
	}
	closed.Earlier, open.Earlier = m.previous.batchesBefore, m.open.batchesBefore
	for c := range TieredCounters {
		previous, present := &m.previous.tiers[c], &m.open.tiers[c]
		closed.Tiers[c].Top, open.Tiers[c].Top = previous.top, present.top
		for t := range tierCount {
			// Under steady traffic a tier gains what it had before, and at least what the last tier gained then.
			expected := open.Tiers[c].Before(t)
			if previous.top > 0 {
				closed.Tiers[c].Most[t], expected = LevelOf(previous.of(t)), max(expected, previous.of(tierCount-1))
			}
			if present.top > 0 {
				_, _, open.Tiers[c].Most[t] = levels(0, expected, present.of(t))
			}
		}
	}
	m.told = []Roof{all, closed, open}
	return m.told
}

func (r *Roof) holds(a *amounts) bool {
	for c, tiers := range r.Tiers {
		for t, level := range tiers.Most {
			if tiers.Top > 0 && a.tiers[c].of(t) > level.Ceiling() {
				return false
			}
		}
	}
	for c := range r.Most {
		if LevelAbove(a.most[c]) > r.Most[c] || LevelAbove(a.sum[c]) > r.Sum[c] {
			return false
		}
	}
	return true
}

// After returns a roof of the batches of both r and an earlier one, which reaches at least to r's start.
func (r Roof) After(earlier Roof) Roof {
	r.SinceSeq, r.Tiers, r.Earlier = min(r.SinceSeq, earlier.SinceSeq), [TieredCounters]Tiers{}, 0
	for c := range r.Most {
		r.Most[c], r.Sum[c] = min(r.Most[c].Plus(earlier.Most[c]), Levels-1), r.Sum[c].Plus(earlier.Sum[c])
	}
	return r
}
