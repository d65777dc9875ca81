package store

// Which lineage the store holds. See package lineage.

import (
	"cmp"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
)

const (
	// longestTrail is how many runs are remembered, and how many digests of the lineage and of each producer.
	longestTrail = 1 << 14
	// trailsShared is divided among the producers' trails if there are many.
	trailsShared = 4 * longestTrail
	// Comparable is how many of its last batches each producer has the digests of, at the least.
	Comparable = 1024
)

// A series keeps its newest values. Clones of a manifest share its array. That is safe because only
// the committer adds to it, always from the newest manifest, and so beyond the end of any that is published.
type series[T uint32 | uint64] []T

type trail = series[uint64]

func (t series[T]) add(value T, most int) series[T] {
	if len(t) == cap(t) { // append would leave up to twice the room
		t = append(make(series[T], 0, len(t)+len(t)/8+4), t...)
	}
	t = append(t, value)
	return t[max(len(t)-most, 0):]
}

// back returns the value that came n before the last.
func (t series[T]) back(n uint64) (_ T, kept bool) {
	if n >= uint64(len(t)) {
		return 0, false
	}
	return t[uint64(len(t))-1-n], true
}

// with returns a copy that has a value at n before the last, and zeros for any that it lacked since.
func (t series[T]) with(n uint64, value T) series[T] {
	t = slices.Concat(make(series[T], max(int(n)+1-len(t), 0)), t)
	t[len(t)-1-int(n)] = value
	return t
}

// last returns the last value, or 0.
func (t series[T]) last() T {
	value, _ := t.back(0)
	return value
}

// MarshalText writes the bytes of each value, in base64.
func (t series[T]) MarshalText() ([]byte, error) {
	raw, err := binary.Append(nil, binary.LittleEndian, []T(t))
	return base64.StdEncoding.AppendEncode(nil, raw), err
}

// UnmarshalText reads what MarshalText writes.
func (t *series[T]) UnmarshalText(text []byte) error {
	raw, err := base64.StdEncoding.AppendDecode(nil, text)
	if err != nil || len(raw)%sizeOf[T]() != 0 {
		return disk.ErrMalformed
	}
	*t = make(series[T], len(raw)/sizeOf[T]())
	_, err = binary.Decode(raw, binary.LittleEndian, []T(*t))
	return err
}

// descent is the part of the manifest that names its lineage.
type descent struct {
	// Runs has the ids of the newest runs, and RunStarts how many batches came before each. RunCount counts all but the root.
	Runs      trail  `json:"runs,omitempty"`
	RunStarts trail  `json:"run_starts,omitempty"`
	RunCount  uint64 `json:"run_count,omitempty"`
	// RootEnd is how many batches came before the first run.
	RootEnd uint64 `json:"root_end,omitempty"`
	// Digests has the lineage's digest after each of the newest batches, and filed has the older ones.
	Digests trail `json:"digests,omitempty"`
	filed   *filedDigests
	// Adopted has tips of other lineages. The store has their batches, or owes them, or has had their loss accepted.
	Adopted []adopted `json:"adopted,omitempty"`
	// ForgivenRuns is what RunCount was when a loss was last accepted.
	ForgivenRuns uint64 `json:"forgiven_runs,omitempty"`
	// FoundLate is for the tip. It is replaced and never changed.
	FoundLate []lineage.Loss `json:"found_late,omitempty"`
}

// findLoss records that the batches after fromSeq may be lost, also for the copies of the disk that were made since.
func (l *manifest) findLoss(fromSeq uint64) {
	l.lose(fromSeq)
	l.tellOfLoss(fromSeq)
}

// tellOfLoss has the tip tell those copies that their windows after fromSeq may lack counts.
func (l *manifest) tellOfLoss(fromSeq uint64) {
	if fromSeq >= l.Seq {
		return
	}
	found := slices.DeleteFunc(slices.Clone(l.FoundLate), func(earlier lineage.Loss) bool { return earlier.From >= fromSeq })
	if len(found) == lineage.MaxLosses {
		found[1].From, found = found[0].From, found[1:]
	}
	l.FoundLate = append(found, lineage.Loss{From: fromSeq, Found: l.Seq})
}

// ownBatches returns how many of the store's batches a tip's lineage surely lacks.
func (l *manifest) ownBatches(t lineage.Tip) (n uint64) {
	for producer, has := range l.Producers {
		n += has.Batch - min(has.Batch, max(has.after(), t.Claims[producer].Batch))
	}
	return n
}

func randomID() uint64 {
	var id [8]byte
	rand.Read(id[:])
	return binary.BigEndian.Uint64(id[:]) | 3 // 0 means "none" to callers, and 1 is the root
}

// mix scrambles two numbers into one. It is the last step of SplitMix64, applied twice.
func mix(a, b uint64) uint64 {
	scramble := func(x uint64) uint64 {
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		return x ^ x>>31
	}
	return scramble(scramble(a+0x9e3779b97f4a7c15) ^ b)
}

// A batch's digests depend only on what it adds to each counter of each key, so a replay may have another order or encoding.
// Counters are added at the end, so every replay has the first leadingCounters. The others are compared one by one (later.go).
const leadingCounters = 2

type digests struct {
	// rest is the sum of later.
	leading, rest uint64
	later         [item.MaxCounters - leadingCounters]uint64
}

func (d *digests) add(id item.ID, values []uint64) {
	for counter, value := range values {
		term := value * (mix(id.Lo, uint64(counter)) | 1)
		if counter < leadingCounters {
			d.leading += term
		} else {
			d.rest += term
			d.later[counter-leadingCounters] += term
		}
	}
}

// lasting returns the digest that a replay must have.
func (d digests) lasting() uint64 { return cmp.Or(d.leading, d.rest) }

// sumAt returns the digest of the producer's batches from After+1 to a number, unless that is no longer kept.
func (p progress) sumAt(number uint64) (_ uint64, kept bool) {
	if number == p.after() {
		return 0, true
	} else if number == p.Start.Batch && number > p.after() {
		return p.Start.Sum, true
	}
	return p.Sums.back(p.Batch - number)
}

// History returns a digest of all that a producer's batches up to a number added, or 0 if that is not kept.
func (s *Store) History(producer string, number uint64) uint64 {
	s.mu.RLock()
	p := s.manifest.Producers[producer]
	s.mu.RUnlock()
	history, kept := p.sumAt(number)
	for i := 0; kept && i < len(p.Later); i++ {
		var sum uint32
		sum, kept = p.laterAt(i, number)
		if sum != 0 {
			history = mix(history, uint64(i)<<32|uint64(sum))
		}
	}
	if !kept {
		return 0
	}
	return history
}

// after returns how many of the producer's first batches have no digest.
func (p progress) after() uint64 {
	if len(p.Sums) == 0 {
		return p.Batch
	}
	return p.After
}

// match compares a batch with the producer's batch of the same number.
func (p progress) match(number uint64, d digests) repair.Match {
	sum, kept := p.sumAt(number)
	before, keptBefore := p.sumAt(number - 1)
	switch {
	case number > p.Batch || !kept || !keptBefore:
		return repair.Unknown
	case sum-before != mix(number, d.lasting()) || number == p.Batch && d.rest != p.Rest:
		return repair.Different
	}
	return p.matchLater(number, d)
}

// BearsOut reports whether the producer's batches include those of a claim, whose number they must have reached.
// A claim that cannot be compared fails, as when this disk took some of those batches before its upgrade.
func (l *manifest) BearsOut(producer string, c lineage.Claim) bool {
	p := l.Producers[producer]
	before, keptBefore := p.sumAt(c.After)
	sum, kept := p.sumAt(c.Batch)
	return keptBefore && kept && sum-before == c.Sum && !l.laterFails(p, c) && !p.retakes(c)
}

// addDigest records the digest of a batch that is being applied, and returns its producer's new progress.
func (l *manifest) addDigest(h batchHeader) progress {
	next := progress{Batch: h.number, Seq: h.seq}
	if !h.digested {
		return next
	}
	last := l.Producers[h.producer]
	next.LastLine = last.lastLineAfter(h)
	next.After, next.Rest, next.Start = last.after(), h.digests.rest, last.Start
	next.Plain = h.placement == nil && (last.Plain || h.trimmed && h.digests != digests{})
	most := min(longestTrail, max(Comparable+1, trailsShared/(1+len(l.Producers))))
	next.Sums = last.Sums.add(last.Sums.last()+mix(h.number, h.digests.lasting()), most)
	if l.Naming != nil {
		next.Later = last.nextLater(h, l.Naming.Named, most)
	}
	if h.origin != 0 || len(last.Origins) > 0 {
		next.Origins, next.Arrivals = last.Origins.add(h.origin, most), last.Arrivals.add(uint32(h.at), most)
	}
	if h.id != 0 || len(last.IDs) > 0 {
		next.IDs = last.IDs.add(h.id, most)
	}
	l.Digests = l.Digests.add(mix(l.Digests.last()+uint64(h.at)+uint64(h.origin)+uint64(h.id)<<32, next.Sums.last()), l.filed.trailAfter(h.seq))
	return next
}

func (l *manifest) startRun(id uint64) {
	if l.RunCount == 0 {
		l.RootEnd = l.Seq
	}
	l.Runs, l.RunStarts, l.RunCount = l.Runs.add(id, longestTrail), l.RunStarts.add(l.Seq, longestTrail), l.RunCount+1
}

// runEnd returns the last point of the run at an index of Runs.
func (l *manifest) runEnd(i int) lineage.Point {
	if i+1 == len(l.Runs) {
		return lineage.Point{Run: l.Runs[i], Seq: l.Seq}
	}
	return lineage.Point{Run: l.Runs[i], Seq: l.RunStarts[i+1]}
}

// findRun returns how many batches came before a run, and how many by its end.
func (l *manifest) findRun(id uint64) (start, end uint64, found bool) {
	switch i := slices.Index(l.Runs, id); {
	case i >= 0:
		return l.RunStarts[i], l.runEnd(i).Seq, true
	case l.RunCount == 0:
		return 0, l.Seq, id == lineage.Root
	}
	return 0, l.RootEnd, id == lineage.Root
}

// contradicts reports whether the lineage has had another digest at the tip's seq, or can no longer tell. It may read a file.
func (l *manifest) contradicts(t lineage.Tip) bool {
	if t.Digest == 0 || t.Seq > l.Seq {
		return false
	} else if digest, kept := l.Digests.back(l.Seq - t.Seq); kept {
		return digest != t.Digest
	}
	return l.filed.contradicts(t.Seq, t.Digest) || l.contradicts9(t)
}

// leadsThrough reports whether the tip is a point of the store's own lineage.
func (l *manifest) leadsThrough(t lineage.Tip) bool {
	_, end, found := l.findRun(t.Run)
	return found && t.Seq <= end && !l.contradicts(t)
}

// Holds reports whether the snapshot has all the batches of a tip that were not written off, and knows which windows they are in.
// It needs only the tip's point and digest. If it does not hold a tip, tell that to Owe.
func (p *Snapshot) Holds(t lineage.Tip) bool {
	return p.manifest.leadsThrough(t) || p.manifest.hasAdopted(t) && !p.Behind()
}

// Losses counts the losses that the snapshot's disk has learned of.
func (p *Snapshot) Losses() uint64 { return p.manifest.LossCount }

// Tip returns the end of the snapshot's lineage, without what was the same at afterSeq: it has the claims of
// the producers that have moved since, and its run, past and losses only if those may have changed.
func (p *Snapshot) Tip(afterSeq uint64) lineage.Tip { return p.manifest.tip(afterSeq) }

func (l *manifest) tip(afterSeq uint64) lineage.Tip {
	t := lineage.Tip{Point: lineage.Point{Seq: l.Seq}, Digest: l.Digests.last(), Claims: map[string]lineage.Claim{}}
	for producer, last := range l.Producers {
		if last.Seq > afterSeq && len(last.Sums) > 0 {
			t.Claims[producer] = lineage.Claim{Batch: last.Batch, After: last.After, Sum: last.Sums.last(), Later: last.laterClaim()}
		}
	}
	if n := len(l.FoundLate); n > 0 && l.FoundLate[n-1].Found >= afterSeq {
		t.Losses = l.FoundLate
	}
	switch {
	case l.RunStarts.last() < afterSeq:
	case l.RunCount > 0:
		t.Run, t.Past = l.Runs.last(), l.past()
	case l.Seq > 0:
		t.Run = lineage.Root
	}
	return t
}

// past returns the ends of the last two runs before the present one, and of ever fewer before those.
func (l *manifest) past() (points []lineage.Point) {
	dropped := l.RunCount - uint64(len(l.Runs))
	for count, stride := l.RunCount-1, uint64(1); count > dropped; count = (count - 1) / stride * stride {
		points = append(points, l.runEnd(int(count-dropped-1)))
		if len(points) > 1 {
			stride *= 4
		}
	}
	// The first run tells an old copy of this folder from another folder.
	if first := l.runEnd(0); len(l.Runs) > 1 && !slices.Contains(points, first) {
		points = append(points, first)
	}
	if l.RootEnd > 0 {
		points = append(points, lineage.Point{Run: lineage.Root, Seq: l.RootEnd})
	}
	return points
}
