package manifest

// Which lineage the store holds. See package lineage.

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
)

const (
	// LongestTrail is how many runs are remembered, and how many digests of the lineage and of each producer.
	LongestTrail = 1 << 14
	// trailsShared is divided among the producers' trails if there are many.
	trailsShared = 4 * LongestTrail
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

// Back returns the value that came n before the last.
func (t series[T]) Back(n uint64) (_ T, kept bool) {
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

// Last returns the last value, or 0.
func (t series[T]) Last() T {
	value, _ := t.Back(0)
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
	if err != nil || len(raw)%binary.Size(T(0)) != 0 {
		return disk.ErrMalformed
	}
	*t = make(series[T], len(raw)/binary.Size(T(0)))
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
	Digests trail         `json:"digests,omitempty"`
	Filed   *FiledDigests `json:"-"`
	// Adopted has tips of other lineages. The store has their batches, or owes them, or has had their loss accepted.
	Adopted []Adopted `json:"adopted,omitempty"`
	// ForgivenRuns is what RunCount was when a loss was last accepted.
	ForgivenRuns uint64 `json:"forgiven_runs,omitempty"`
	// FoundLate is for the tip. It is replaced and never changed.
	FoundLate []lineage.Loss `json:"found_late,omitempty"`
}

// findLoss records that the batches after fromSeq may be lost, also for the copies of the disk that were made since.
func (l *Manifest) findLoss(fromSeq uint64) {
	l.lose(fromSeq)
	l.tellOfLoss(fromSeq)
}

// tellOfLoss has the tip tell those copies that their windows after fromSeq may lack counts.
func (l *Manifest) tellOfLoss(fromSeq uint64) {
	if fromSeq >= l.Seq {
		return
	}
	found := slices.DeleteFunc(slices.Clone(l.FoundLate), func(earlier lineage.Loss) bool { return earlier.From >= fromSeq })
	if len(found) == lineage.MaxLosses {
		found[1].From, found = found[0].From, found[1:]
	}
	l.FoundLate = append(found, lineage.Loss{From: fromSeq, Found: l.Seq})
}

// OwnBatches returns how many of the store's batches a tip's lineage surely lacks.
func (l *Manifest) OwnBatches(t lineage.Tip) (n uint64) {
	for producer, has := range l.Producers {
		n += has.Batch - min(has.Batch, max(has.Undigested(), t.Claims[producer].Batch))
	}
	return n
}

// Mix scrambles two numbers into one. It is the last step of SplitMix64, applied twice.
func Mix(a, b uint64) uint64 {
	scramble := func(x uint64) uint64 {
		x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
		x = (x ^ x>>27) * 0x94d049bb133111eb
		return x ^ x>>31
	}
	return scramble(scramble(a+0x9e3779b97f4a7c15) ^ b)
}

// A batch's digests depend only on what it adds to each counter of each key, so a replay may have another order or encoding.
// Counters are added at the end, so every replay has the first LeadingCounters. The others are compared one by one (later.go).
const LeadingCounters = 2

type Digests struct {
	// Rest is the sum of later.
	Leading, Rest uint64
	later         [item.MaxCounters - LeadingCounters]uint64
}

func (d *Digests) Add(id item.ID, values []uint64) {
	for counter, value := range values {
		term := value * (Mix(id.Lo, uint64(counter)) | 1)
		if counter < LeadingCounters {
			d.Leading += term
		} else {
			d.Rest += term
			d.later[counter-LeadingCounters] += term
		}
	}
}

// Join adds the digests of further updates.
func (d *Digests) Join(other Digests) {
	d.Leading, d.Rest = d.Leading+other.Leading, d.Rest+other.Rest
	for i, digest := range other.later {
		d.later[i] += digest
	}
}

// lasting returns the digest that a replay must have.
func (d Digests) lasting() uint64 { return cmp.Or(d.Leading, d.Rest) }

// A SpacesDigest stands for a log's batch's counts in the other spaces but the personal ones, which its Digests leave out. It is 0 if it is not known.
// Its low bits say how many counters the store had, since a replay may have one that was added later.
type SpacesDigest uint32

const counterBits SpacesDigest = 0xf

// SpacesDigestOf returns that of some updates.
func SpacesDigestOf(d Digests, counters int) SpacesDigest {
	return SpacesDigest(Mix(d.Leading, d.Rest))&^counterBits | SpacesDigest(counters)
}

// excludes reports whether two batches are known to differ.
func (s SpacesDigest) excludes(other SpacesDigest) bool {
	return s != other && s&counterBits == other&counterBits
}

// SumAt returns the digest of the producer's batches from After+1 to a number, unless that is no longer kept.
func (p Progress) SumAt(number uint64) (_ uint64, kept bool) {
	if number == p.Undigested() {
		return 0, true
	} else if number == p.Start.Batch && number > p.Undigested() {
		return p.Start.Sum, true
	}
	return p.Sums.Back(p.Batch - number)
}

// Undigested returns how many of the producer's first batches have no digest.
func (p Progress) Undigested() uint64 {
	if len(p.Sums) == 0 {
		return p.Batch
	}
	return p.After
}

// Match compares a batch with the producer's batch of the same number.
func (p Progress) Match(number uint64, d Digests, spaces SpacesDigest) repair.Match {
	sum, kept := p.SumAt(number)
	before, keptBefore := p.SumAt(number - 1)
	had, _ := p.Spaces.Back(p.Batch - number)
	switch {
	case number > p.Batch || !kept || !keptBefore:
		return repair.Unknown
	case sum-before != Mix(number, d.lasting()) || number == p.Batch && d.Rest != p.Rest || spaces.excludes(SpacesDigest(had)):
		return repair.Different
	}
	return p.matchLater(number, d)
}

// BearsOut reports whether the producer's batches include those of a claim, whose number they must have reached.
// A claim that cannot be compared fails, as when this disk took some of those batches before its upgrade.
func (l *Manifest) BearsOut(producer string, c lineage.Claim) bool {
	p := l.Producers[producer]
	before, keptBefore := p.SumAt(c.After)
	sum, kept := p.SumAt(c.Batch)
	return keptBefore && kept && sum-before == c.Sum && !l.laterFails(p, c) && !p.retakes(c) && !p.spacesFail(c)
}

// addDigest records the digest of a batch that is being applied, and returns its producer's new progress.
func (l *Manifest) addDigest(h BatchHeader) Progress {
	next := Progress{Batch: h.Number, Seq: h.Seq}
	if !h.Digested {
		return next
	}
	last := l.Producers[h.Producer]
	next.LastLine = last.lastLineAfter(h)
	next.After, next.Rest, next.Start = last.Undigested(), h.Digests.Rest, last.Start
	next.Plain = h.Placement == nil && (last.Plain || h.Trimmed && h.Digests != Digests{})
	most := min(LongestTrail, max(Comparable+1, trailsShared/(1+len(l.Producers))))
	next.Sums = last.Sums.add(last.Sums.Last()+Mix(h.Number, h.Digests.lasting()), most)
	if l.Naming != nil {
		next.Later = last.nextLater(h, l.Naming.Named, most)
	}
	if h.Origin != 0 || len(last.Origins) > 0 {
		next.Origins, next.Arrivals = last.Origins.add(h.Origin, most), last.Arrivals.add(uint32(h.At), most)
	}
	if h.ID != 0 || len(last.IDs) > 0 {
		next.IDs = last.IDs.add(h.ID, most)
	}
	if spaces := cmp.Or(h.Placement, &Placement{}).SpacesDigest; spaces != 0 || len(last.Spaces) > 0 {
		next.Spaces, next.SpacesSum = last.Spaces.add(uint32(spaces), most), last.SpacesSum.with(h.Number, spaces)
	}
	l.Digests = l.Digests.add(Mix(l.Digests.Last()+uint64(h.At)+uint64(h.Origin)+uint64(h.ID)<<32, next.Sums.Last()), l.Filed.trailAfter(h.Seq))
	return next
}

func (l *Manifest) startRun(id uint64) {
	if l.RunCount == 0 {
		l.RootEnd = l.Seq
	}
	l.Runs, l.RunStarts, l.RunCount = l.Runs.add(id, LongestTrail), l.RunStarts.add(l.Seq, LongestTrail), l.RunCount+1
}

// runEnd returns the last point of the run at an index of Runs.
func (l *Manifest) runEnd(i int) lineage.Point {
	if i+1 == len(l.Runs) {
		return lineage.Point{Run: l.Runs[i], Seq: l.Seq}
	}
	return lineage.Point{Run: l.Runs[i], Seq: l.RunStarts[i+1]}
}

// FindRun returns how many batches came before a run, and how many by its end.
func (l *Manifest) FindRun(id uint64) (start, end uint64, found bool) {
	switch i := slices.Index(l.Runs, id); {
	case i >= 0:
		return l.RunStarts[i], l.runEnd(i).Seq, true
	case l.RunCount == 0:
		return 0, l.Seq, id == lineage.Root
	}
	return 0, l.RootEnd, id == lineage.Root
}

// Contradicts reports whether the lineage has had another digest at the tip's seq, or can no longer tell. It may read a file.
func (l *Manifest) Contradicts(t lineage.Tip) bool {
	if t.Digest == 0 || t.Seq > l.Seq {
		return false
	} else if digest, kept := l.Digests.Back(l.Seq - t.Seq); kept {
		return digest != t.Digest
	}
	return l.Filed.contradicts(t.Seq, t.Digest) || l.contradicts9(t)
}

// LeadsThrough reports whether the tip is a point of the store's own lineage.
func (l *Manifest) LeadsThrough(t lineage.Tip) bool {
	_, end, found := l.FindRun(t.Run)
	return found && t.Seq <= end && !l.Contradicts(t)
}

func (p Progress) claim() lineage.Claim {
	return lineage.Claim{Batch: p.Batch, After: p.After, Sum: p.Sums.Last(), Later: p.laterClaim()}
}

func (l *Manifest) Tip(afterSeq uint64) lineage.Tip {
	t := lineage.Tip{Point: lineage.Point{Seq: l.Seq}, Digest: l.Digests.Last(), Claims: map[string]lineage.Claim{}}
	for producer, last := range l.Producers {
		if last.Seq > afterSeq && len(last.Sums) > 0 {
			t.Claims[producer] = last.claim()
		}
	}
	if n := len(l.FoundLate); n > 0 && l.FoundLate[n-1].Found >= afterSeq {
		t.Losses = l.FoundLate
	}
	switch {
	case l.RunStarts.Last() < afterSeq:
	case l.RunCount > 0:
		t.Run, t.Past = l.Runs.Last(), l.past()
	case l.Seq > 0:
		t.Run = lineage.Root
	}
	return t
}

// past returns the ends of the last two runs before the present one, and of ever fewer before those.
func (l *Manifest) past() (points []lineage.Point) {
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
