package store

// Marks. The first batch of each hour is preceded by a mark: a copy of every
// counter. The mark stands for each instant between the batch before it and
// that one, so hours in which the branch was idle or off need nothing, not even
// a timer. Marks cut the sequence of batches, and the ledger's clock does not
// run backwards, so every batch is in exactly one hour whatever the wall clock does.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/item"
)

const (
	hourlyMarks = 48
	dailyMarks  = 35
	hoursPerDay = 24
	// wholeEvery bounds how many files must be added up to read a mark.
	wholeEvery = 6
)

type mark struct {
	// Seq batches had arrived before each time t with After < t ≤ Through.
	Seq     uint64 `json:"seq"`
	After   int64  `json:"after"`
	Through int64  `json:"through"`
	Slots   uint32 `json:"slots"`
	// Serial counts the marks made before this one.
	Serial int64 `json:"serial"`
	// A Daily mark stands for a midnight UTC.
	Daily bool `json:"daily,omitempty"`
}

// whole reports whether the mark's file holds the counters themselves. If not,
// it holds their increase since the mark before it, which is far smaller.
func (m mark) whole() bool { return m.Daily || m.Serial%wholeEvery == 0 }

// A marking makes a mark and retires old ones.
type marking struct {
	mark
	Drop    []uint64 `json:"drop,omitempty"`
	Horizon uint64   `json:"horizon,omitempty"`
}

func (s *Store) hourSeconds() int64 { return int64(s.opts.Hour / time.Second) }

// OldestKept returns the start of the longest window that every branch with
// this hour and retention keeps at the time now, in Unix seconds.
func OldestKept(now time.Time, hour, retention time.Duration) int64 {
	return oldestKept(now.Unix(), int64(hour/time.Second), int64(retention/time.Second))
}

func oldestKept(now, hour, retention int64) int64 {
	step := hour
	if retention > (hourlyMarks-2)*hour {
		step *= hoursPerDay
	}
	return max(now-retention, 0) / step * step
}

// dueMark returns the marking that must precede a batch that arrives now, if any.
func (l *ledger) dueMark(now int64, slots uint32, hour, retention int64) *marking {
	if now/hour*hour <= l.Clock && l.Seq > 0 {
		return nil
	}
	if n := len(l.Marks); n > 0 && l.Marks[n-1].Seq == l.Seq {
		return nil // a crash came between the mark and its batch
	}
	day := hoursPerDay * hour
	m := &marking{mark: mark{Seq: l.Seq, After: l.Clock, Through: now, Slots: slots, Daily: now/day*day > l.Clock || l.Seq == 0}, Horizon: l.Horizon}
	if n := len(l.Marks); n > 0 {
		m.Serial = l.Marks[n-1].Serial + 1
	}
	days := int64(dailyMarks)
	if retention > 0 {
		days = retention/day + 3
		// An hour is spared for a coordinator whose clock is slower. Age in
		// marks counts as well as age by the clock, so that one jump forward
		// cannot make the branch forget everything.
		for _, old := range l.Marks {
			if old.After < oldestKept(now-hour, hour, retention) && m.Serial-old.Serial >= retention/hour {
				m.Horizon = max(m.Horizon, old.Seq)
			}
		}
	}

	needed := !m.whole() // whether a later mark's file builds on this one's
	for _, old := range slices.Backward(l.Marks) {
		keep := m.Serial-old.Serial <= hourlyMarks
		if old.Daily {
			keep = keep || days > 0 || old.Seq == 0
			days--
		}
		if retention > 0 || m.Horizon > 0 {
			keep = old.Seq == m.Horizon || keep && old.Seq > m.Horizon
		}
		if keep = keep || needed; !keep {
			m.Drop = append(m.Drop, old.Seq)
		}
		needed = keep && !old.whole()
	}
	return m
}

func (l *ledger) addMark(m *marking) {
	l.Marks = append(slices.DeleteFunc(slices.Clone(l.Marks), func(old mark) bool { return slices.Contains(m.Drop, old.Seq) }), m.mark)
	l.Horizon, l.Clock = m.Horizon, m.Through
}

// undoesJump reports whether the clock has come back from a long jump forward.
// Waiting for it to catch up, as after other steps back, could take years.
func (l *ledger) undoesJump(now, hour int64) bool {
	return now < l.Clock && slices.ContainsFunc(l.Marks, func(m mark) bool {
		return m.Seq > 0 && m.After <= now && now+hourlyMarks*hour < m.Through
	})
}

// rewind sets the clock back to now. When the batches since the jump really
// arrived is unknown, so the windows that might hold them are lost.
func (l *ledger) rewind(now int64) {
	l.Marks, l.Clock = slices.Clone(l.Marks), now
	from := now
	for i := range l.Marks {
		if m := &l.Marks[i]; m.Through > now {
			from = min(from, m.After)
			m.After, m.Through = min(m.After, now), now
		}
	}
	for i := range l.Losses {
		if lost := &l.Losses[i]; lost.To != ongoing {
			lost.To = min(lost.To, now)
		}
		l.Losses[i].From = min(l.Losses[i].From, now)
	}
	for producer, last := range l.Producers {
		last.At = min(last.At, from)
		l.Producers[producer] = last
	}
	l.lose(from, now)
}

// boundaryPatience is how long a pin waits for the last sync of the hour before.
const boundaryPatience = 250 * time.Millisecond

// A boundary keeps an hour from gaining batches after a snapshot has shown it
// as over, so that asking about it twice gives one answer.
type boundary struct {
	shown   int64 // the start of the hour of the last pin
	stamped int64 // the time of the last group
	ended   chan struct{}
}

// stamp returns the time of a new group, and a channel to close when it ends.
func (b *boundary) stamp(now, hour int64) (int64, chan struct{}) {
	if now < b.shown && b.shown-now < hour { // the clock has stepped back a little
		now = b.shown
	}
	b.stamped, b.ended = now, make(chan struct{})
	return now, b.ended
}

// show notes a pin, and returns the end of the last group if that is of an
// earlier hour and still being synced.
func (b *boundary) show(now, hour int64) <-chan struct{} {
	if start := now / hour * hour; start > b.shown || b.shown-now >= hour {
		b.shown = start
	}
	select {
	case <-b.ended:
	default:
		if b.stamped < b.shown {
			return b.ended
		}
	}
	return nil
}

// seqAt returns how many batches had arrived before a time.
func (l *ledger) seqAt(t int64) (uint64, bool) {
	if t > l.Clock || l.Seq == 0 {
		return l.Seq, true
	}
	for _, m := range l.Marks {
		if (m.After < t || m.Seq == 0) && t <= m.Through && m.Seq >= l.Horizon {
			return m.Seq, true
		}
	}
	return 0, false
}

// window returns the batches that a selection covers: since+1 to until.
func (p *Snapshot) window(sel item.Selection) (since, until uint64, err error) {
	l, opts := p.ledger, &p.store.opts
	at := func(t int64) (uint64, error) {
		seq, kept := l.seqAt(t)
		if !kept || t%p.store.hourSeconds() != 0 {
			return 0, fmt.Errorf("%w: it has no mark at %s; it marks each %v, and keeps %d such marks and those at midnight UTC",
				ErrWindowNotKept, time.Unix(t, 0).UTC().Format(time.RFC3339), opts.Hour, hourlyMarks)
		}
		return seq, nil
	}
	var oldest int64
	if opts.Retention > 0 {
		oldest = OldestKept(p.takenAt, opts.Hour, opts.Retention)
	}
	start := cmp.Or(sel.Since, oldest)
	everything := start <= oldest && sel.Until == 0
	for _, lost := range l.Losses {
		// A question about all that is kept needs only that no batch was replayed across its start.
		if start <= lost.To && (sel.Until == 0 || sel.Until > lost.From) && (!everything || start > lost.From) {
			return 0, 0, ErrWindowLost
		}
	}
	if start != 0 || l.Horizon > 0 {
		if since, err = at(start); err != nil {
			return 0, 0, err
		}
	}
	if until = l.Seq; sel.Until != 0 {
		until, err = at(sel.Until)
	}
	return min(since, until), until, err
}

// A markReader reads the counters at a mark.
type markReader struct {
	counters, chunks int
	pin              *Snapshot    // if the mark has no file yet
	files            []*blockFile // otherwise its own, and those that it builds on
	buf              []byte
}

// openMark opens one of the snapshot's marks. The files of a mark are kept for
// as long as an open snapshot lists it.
func (p *Snapshot) openMark(seq uint64) (*markReader, error) {
	s, marks := p.store, p.ledger.Marks
	i, found := slices.BinarySearchFunc(marks, seq, func(m mark, seq uint64) int { return cmp.Compare(m.Seq, seq) })
	if !found {
		return nil, ErrWindowNotKept
	}
	r := &markReader{counters: len(s.opts.Counters), chunks: blocksFor(int(marks[i].Slots), chunkSlots)}
	s.filesMu.RLock()
	defer s.filesMu.RUnlock()
	err := p.write(func() {
		if pin := s.unsaved[seq]; pin != nil {
			r.pin = pin.duplicateLocked()
		}
	})
	for ; err == nil && r.pin == nil && i >= 0 && marks[i].Seq > 0; i-- {
		var f *blockFile
		if f, err = s.folder.openBlocks(fileName(markKind, marks[i].Seq)); err == nil {
			r.files = append(r.files, f)
		}
		if marks[i].whole() {
			break
		}
	}
	if err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *markReader) close() {
	if r.pin != nil {
		r.pin.Close()
	}
	for _, f := range r.files {
		f.close()
	}
}

func (r *markReader) column(chunk, counter int, values *column) error {
	if r.pin != nil {
		return r.pin.column(chunk, counter, values)
	}
	clear(values[:])
	for _, f := range r.files {
		if block := chunk*r.counters + counter; block < f.blocks() { // older marks had fewer slots
			if err := values.add(f, block, &r.buf); err != nil {
				return err
			}
		}
	}
	return nil
}

// saveMark writes the file of the mark at which p is pinned.
func (p *Snapshot) saveMark() error {
	marks := p.ledger.Marks
	previous := &markReader{}
	if n := len(marks); !marks[n-1].whole() {
		var err error
		if previous, err = p.openMark(marks[n-2].Seq); err != nil {
			return err
		}
	}
	defer previous.close()
	return p.store.folder.writeBlocks(fileName(markKind, p.Seq()), func(w *blockWriter) error { return p.writeColumns(w, previous) })
}

// writeColumns writes each counter of each chunk, less its value at a mark.
func (p *Snapshot) writeColumns(w *blockWriter, less *markReader) error {
	values, base := new(column), new(column)
	var block []byte
	for chunk := range blocksFor(int(p.slots), chunkSlots) {
		for counter := range p.store.opts.Counters {
			if err := cmp.Or(p.column(chunk, counter, values), less.column(chunk, counter, base), w.err); err != nil {
				return err
			}
			for i := range values {
				values[i] -= base[i]
			}
			block = w.add(values.append(block))
		}
	}
	return nil
}
