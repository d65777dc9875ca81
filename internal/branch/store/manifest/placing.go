package manifest

// The manifest's part of ../placing.go.

import (
	"encoding/json"
	"iter"
	"slices"

	"github.com/fernway/treetop/internal/core/coding"
	"github.com/fernway/treetop/internal/core/window"
)

// placing is the part of the manifest that says where the last batch was placed. It is zero if that was at its arrival.
type placing struct {
	// Blank is how many of the last batches are blank.
	Blank uint64 `json:"blank,omitempty"`
	// The batch before those had arrived by Arrived, and was placed Late seconds earlier.
	Arrived Moment `json:"arrived,omitzero"`
	Late    int64  `json:"late,omitempty"`
	// Fixed is as in a Placement.
	Fixed bool `json:"fixed,omitempty"`
}

// A Placement is what the committer has made of a log's batch. It is in the batch's own entry of the log, so a crash keeps both or neither.
type Placement struct {
	Blank bool `json:"blank,omitempty"`
	// The batch's place starts StartLate seconds before its arrival, and ends Late seconds before it.
	StartLate   int64           `json:"start_late,omitempty"`
	Late        int64           `json:"late,omitempty"`
	Misplaced   []window.Period `json:"misplaced,omitempty"`
	Gaps        []LogGap        `json:"gaps,omitempty"`
	BytesServed bool            `json:"bytes_served,omitempty"`
	// Fixed means that the place is from before the time that a pause or a boot can yet put in doubt. It stays when the arrival moves for those.
	Fixed bool `json:"fixed,omitempty"`

	// OldestLate is how many seconds before its arrival its oldest line ended, if that is before its place.
	OldestLate int64 `json:"oldest_late,omitempty"`

	Imported []window.ImportedFile `json:"imported,omitempty"`
	Source   *Source               `json:"source,omitempty"`

	Revisions window.Revisions `json:"revisions,omitempty"`

	SpacesDigest SpacesDigest `json:"spaces,omitempty"`
}

// append starts the entry of a batch that has this placement, which may be nil.
func (p *Placement) append(entry []byte) []byte {
	if p == nil {
		return entry
	}
	text, _ := json.Marshal(p) // numbers and strings cannot fail
	return coding.AppendBytes(append(entry, placedEntry), text)
}

// readPlacement reads the start of an entry of some kind. It returns the placement, if there is one, and the kind of the rest.
func readPlacement(d *coding.Decoder, kind byte) (*Placement, byte) {
	if kind != placedEntry {
		return nil, kind
	}
	p := new(Placement)
	if json.Unmarshal(d.Bytes(), p) != nil || len(d.Rest) == 0 {
		return nil, kind
	}
	return p, d.Take(1)[0]
}

// earlier returns the moment so many seconds before m.
func (m Moment) earlier(seconds int64) Moment { return Moment{m.Unix - seconds, m.Provisional} }

// LastArrival is the latest that the last batch which is not blank can have arrived.
func (l *Manifest) LastArrival() Moment {
	if l.placing == (placing{}) {
		return l.LastBatch
	}
	return l.Arrived
}

// LastPlaced is the latest that the same batch can have been placed.
func (l *Manifest) LastPlaced() Moment { return l.LastArrival().earlier(l.Late) }

// UnendedBaseline returns the baseline that only blank batches have followed, or nil. The next batch to be placed ends it.
func (l *Manifest) UnendedBaseline() *Baseline {
	if n := len(l.Baselines); n > 0 && l.Baselines[n-1].Seq >= l.Seq-l.Blank {
		return &l.Baselines[n-1]
	}
	return nil
}

// OldestLine returns the earliest Unix time that the requests of the next batch can be from.
func (l *Manifest) OldestLine(h BatchHeader) int64 {
	p := h.Placement
	if p == nil && l.isReplay(h) {
		return l.PlacedFrom(l.LastLoss().FromSeq)
	} else if p == nil {
		return h.At
	}
	oldest := h.At - max(p.StartLate, p.OldestLate)
	for _, ended := range p.Misplaced {
		oldest = min(oldest, ended[0])
	}
	return oldest
}

// PlacedFrom returns a Unix time before which a batch was not placed, or 0.
func (l *Manifest) PlacedFrom(seq uint64) int64 { return l.earliestArrival(seq, true) }

// placeBatch records where the next batch goes.
func (l *Manifest) placeBatch(h BatchHeader) {
	var p Placement
	if h.Placement != nil {
		p = *h.Placement
		l.AddLogBatch(h.Seq, &p)
		l.addRevisions(p.Revisions)
	}
	if p.Blank {
		l.placing = placing{l.Blank + 1, l.LastArrival(), l.Late, l.Fixed}
		return
	}
	// The baseline may be much older than its batch, as when a crash came between them.
	if b := l.UnendedBaseline(); b != nil {
		b.Through, b.ThroughLate, b.ThroughFixed, b.Blank = l.Stamp(h.At), p.StartLate, p.Fixed, uint32(l.Seq-b.Seq)
	}
	l.placing = placing{}
	if p.Late > 0 {
		l.placing = placing{Arrived: l.Stamp(h.At), Late: p.Late, Fixed: p.Fixed}
	}
}

// CanFix reports whether the next batch's place is Fixed if it ends at a time. A pause can have come only since the
// last agreement, and a boot's wrong clock has dated only the lines since that boot. Places must also stay in order.
func (l *Manifest) CanFix(end int64) bool {
	t := l.Timeline
	doubtFrom := t.Agreed
	if !t.Known {
		doubtFrom = t.OffsetMicros / MicrosPerSecond
	}
	return end < doubtFrom-window.Grace && t.Agreed >= t.Settles && (l.Fixed || !l.LastArrival().Provisional)
}

// A place is a time in an unpublished manifest that is kept as so many seconds before an arrival.
type place struct {
	arrival *Moment
	late    *int64
	fixed   *bool
	latest  bool
}

// places yields those that are not at their arrivals.
func (l *Manifest) places() iter.Seq[place] {
	return func(yield func(place) bool) {
		offer := func(p place) bool { return *p.late == 0 && !*p.fixed || yield(p) }
		more := offer(place{&l.Arrived, &l.Late, &l.Fixed, true})
		for b := range l.edges() {
			more = more && offer(place{&b.After, &b.AfterLate, &b.AfterFixed, true}) && offer(place{&b.Through, &b.ThroughLate, &b.ThroughFixed, false})
		}
	}
}

// changeClockUnderPlaces is changeClock, but no place becomes narrower. When arrivals are corrected,
// the log's clock may have shared their error or not, so a place must allow for both.
// A fixed place stays where it is, unless the change shows that an agreement or the log's clock was wrong.
func (l *Manifest) changeClockUnderPlaces(c *ClockChange, now int64) {
	before := map[place]Moment{}
	for p := range l.places() {
		before[p] = *p.arrival
	}
	l.LogGaps = slices.Clone(l.LogGaps) // their ends are among the moments
	l.changeClock(c, now)
	wasWrong := l.Timeline.Agreed < l.Timeline.SetBackUntil
	for p, was := range before {
		// A line cannot be from after its arrival, so the clock was fast before its boot too.
		corrected := c.Boot == "" && p.latest && was.Provisional && p.arrival.Unix < was.Unix
		wasWrong = wasWrong || corrected && *p.fixed && was.Unix-*p.late > p.arrival.Unix+window.Grace
	}
	for p, was := range before {
		switch moved := p.arrival.Unix - was.Unix; {
		case moved == 0:
		case *p.fixed && was.Provisional && !wasWrong:
			*p.late += moved // which is below 0 while a boot's clock is earlier than the place
		case p.latest == (moved < 0):
			*p.late, *p.fixed = max(*p.late+moved, 0), false
		default:
			*p.fixed = false
		}
	}
}
