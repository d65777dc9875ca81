package manifest

// The timeline. A batch's time is never read from the wall clock, which anyone
// can set. It is the machine's uptime plus an offset, and the manifest records
// each change of that offset.
//
// After a boot the offset is only the wall clock's word, and times are
// provisional: they say where to make baselines, and no window rests on them.
// They become final when two independent clocks agree on the offset (clock.go).
// Uptime is right about differences, so moving every provisional time by the
// change of the offset makes them all true, however wrong the wall clock was.
//
// Each time in the manifest is a bound: the latest, or the earliest, at which
// something can have happened. When knowledge is lost, as when a machine boots
// again before anyone has told it the time, the bounds move apart. A window is
// served only if each of its edges lies between two batches for certain.

import (
	"iter"
	"strconv"
	"strings"

	"github.com/fernway/treetop/internal/core/window"
)

// driftRatio bounds the error of uptime: one second in so many, which is twice what a cheap crystal makes.
const driftRatio = 10_000

const MicrosPerSecond = 1_000_000

// A Moment is a time in Unix seconds.
type Moment struct {
	Unix        int64
	Provisional bool
}

// MarshalJSON writes a number, or for a provisional moment a string with "~" before the number.
func (m Moment) MarshalJSON() ([]byte, error) {
	text := strconv.FormatInt(m.Unix, 10)
	if m.Provisional {
		text = `"~` + text + `"`
	}
	return []byte(text), nil
}

// UnmarshalJSON reads what MarshalJSON writes.
func (m *Moment) UnmarshalJSON(text []byte) (err error) {
	digits, provisional := strings.CutPrefix(strings.Trim(string(text), `"`), "~")
	m.Unix, err = strconv.ParseInt(digits, 10, 64)
	m.Provisional = provisional
	return err
}

// A Timeline turns the uptime of one boot into times.
type Timeline struct {
	// Boot is empty only before the first event of format 2.
	Boot         string `json:"boot"`
	OffsetMicros int64  `json:"offset_micros"`
	// BootSeq batches had arrived before the boot.
	BootSeq uint64 `json:"boot_seq,omitempty"`
	// Known is set once two clocks have agreed on the offset.
	Known bool `json:"known,omitempty"`
	// Agreed is the time of the last agreement, in this boot or an earlier one.
	// Every batch that is logged after it arrived after it.
	Agreed int64 `json:"agreed,omitempty"`
	// Outrun is set if the wall clock has been seen ahead of the timeline since then. Uptime may have stood still.
	Outrun bool `json:"outrun,omitempty"`
	// Pausable is set if uptime and the wall clock may both have stood still, which leaves no sign until the next agreement.
	Pausable bool `json:"pausable,omitempty"`
	// Settles is a day after an agreement contradicted an earlier one. Until then
	// either may be the wrong one, so times stay provisional for a day, and keys are
	// aged only up to Contradicted, which is when that happened by the slower of the two.
	Settles      int64 `json:"settles,omitempty"`
	Contradicted int64 `json:"contradicted,omitempty"`
	// Gained is the sum of the steps forward since the timeline was last settled.
	Gained int64 `json:"gained,omitempty"`
	// SetBackUntil is a day after the last contradiction that set the time back. Until then a step
	// forward may be undoing that one. Otherwise it is taken for a pause since the last agreement.
	SetBackUntil int64 `json:"set_back_until,omitempty"`
	// SetBackBy is the last step back of over a day, which went to the time SetBackTo. A like step forward undoes it, however late.
	SetBackBy int64 `json:"set_back_by,omitempty"`
	SetBackTo int64 `json:"set_back_to,omitempty"`
}

// A ClockChange gives the timeline a new offset.
type ClockChange struct {
	// Boot is set if the machine has started again.
	Boot         string `json:"boot,omitempty"`
	OffsetMicros int64  `json:"offset_micros"`
	// Agreed is when two clocks agreed on the offset, or 0 if it is the wall clock's word.
	Agreed int64 `json:"agreed,omitempty"`
	// Hour is the fleet's, in seconds. The tolerance follows from it.
	Hour int64 `json:"hour"`
	// Pausable is set unless the machine is known not to be virtual.
	Pausable bool `json:"pausable,omitempty"`
}

// Stamp returns the moment of an entry that was logged at a time.
func (l *Manifest) Stamp(at int64) Moment { return Moment{at, l.Timeline.Boot != ""} }

// moments yields each time in an unpublished manifest, and whether it is a latest time or an earliest.
func (l *Manifest) moments() iter.Seq2[*Moment, bool] {
	return func(yield func(*Moment, bool) bool) {
		more := yield(&l.LastBatch, true)
		for b := range l.edges() {
			more = more && yield(&b.After, true) && yield(&b.Through, false)
		}
		if l.placing != (placing{}) {
			more = more && yield(&l.Arrived, true)
		}
		for i := range l.LogGaps {
			more = more && yield(&l.LogGaps[i].Until, true)
		}
		for i := range l.Losses {
			more = more && yield(&l.Losses[i].To, true)
		}
		for i := range l.Counted {
			more = more && yield(&l.Counted[i].Since, true)
		}
	}
}

func (l *Manifest) HasProvisional() bool {
	for m := range l.moments() {
		if m.Provisional {
			return true
		}
	}
	return false
}

// LastUnagreed returns the last time that a pause since the last agreement would have made too early, or 0 if there is none.
func (l *Manifest) LastUnagreed() (last int64) {
	for m, latest := range l.moments() {
		if m.Provisional && latest && m.Unix >= l.Timeline.Agreed {
			last = max(last, m.Unix)
		}
	}
	return last
}

// widen moves a bound outwards.
func (m *Moment) widen(latest bool, seconds int64) {
	if latest {
		m.Unix += seconds
	} else {
		m.Unix -= seconds
	}
}

// allowForDrift widens a time that was read so long before or after an agreement that uptime may have strayed.
func (m *Moment) allowForDrift(latest bool, agreed, tolerance int64) {
	if drift := abs(m.Unix-agreed) / driftRatio; drift > tolerance {
		m.widen(latest, drift)
	}
}

func abs(n int64) int64 { return max(n, -n) }

// endBoot makes the provisional times of an earlier boot final, as wide bounds, since no agreement can correct
// them now.
func (l *Manifest) endBoot(now, tolerance int64) {
	t := l.Timeline
	for m, latest := range l.moments() {
		switch {
		case !m.Provisional:
		case (t.Outrun || t.Pausable) && latest && m.Unix >= t.Agreed: // nobody can say now whether there was a pause
			m.Unix = now
		case t.Agreed < t.SetBackUntil && latest: // nor whether a step back was undone while the machine was off
			m.Unix = now
		case t.Known:
			m.Provisional = false
			m.allowForDrift(latest, t.Agreed, tolerance)
		case latest: // all that is known is that it was before this boot, and after the last agreement
			m.Unix = now
		default:
			*m = Moment{Unix: t.Agreed}
		}
	}
}

// changeClock applies a change that was logged at the time now, by the new offset.
func (l *Manifest) changeClock(c *ClockChange, now int64) {
	t, tolerance := &l.Timeline, window.ToleranceSeconds(c.Hour)
	t.Pausable = t.Pausable || c.Pausable
	if c.Boot != "" {
		l.setClocksAside()
		l.endBoot(now, tolerance)
		t.Boot, t.OffsetMicros, t.BootSeq, t.Pausable, t.Known, t.Outrun = c.Boot, c.OffsetMicros, l.Seq, c.Pausable, false, false
		return
	}
	if c.Agreed != 0 {
		l.addLeap(l.leapOf(c), now, c.Hour)
	}
	var step int64
	if change := c.OffsetMicros - t.OffsetMicros; abs(change) > MicrosPerSecond*tolerance {
		step = change / MicrosPerSecond
	}
	// A pause puts in doubt only the times since the last agreement. Any other step may be undoing an earlier one.
	paused := step > 0 && t.Agreed >= t.SetBackUntil
	// Times that a boot has made final are in doubt too, if they followed a contradiction that has yet to settle.
	unsettled := t.Known && t.Agreed < t.Settles
	undoes := t.Known && t.SetBackBy > 0 && step > t.SetBackBy/2
	for m, latest := range l.moments() {
		switch {
		case undoes && latest && m.Unix >= t.SetBackTo:
			m.Unix += step
		case !m.Provisional && (!unsettled || m.Unix < t.Contradicted):
		case !t.Known && t.Pausable && step != 0 && !latest: // any part of the step may be a pause that came after it
			*m = Moment{Unix: t.Agreed}
		case !t.Known:
			m.Unix += step
			if c.Agreed != 0 {
				m.allowForDrift(latest, c.Agreed, tolerance)
			}
		case paused && m.Unix < t.Agreed:
		case step < 0 && !latest && t.Pausable && t.Agreed < t.Settles: // a pause may hide part of a step back
			m.Unix -= max(-step, t.Gained)
		case latest == (step > 0):
			m.Unix += step
		}
	}
	if undoes {
		t.SetBackBy, t.SetBackTo = 0, 0
	} else if t.Known && step < -HoursPerDay*c.Hour {
		t.SetBackBy, t.SetBackTo = -step, now
	}
	t.OffsetMicros = c.OffsetMicros
	if c.Agreed == 0 {
		return
	}

	setForward, setBack := t.Known && step > 0, t.Known && step < 0
	for m, latest := range l.moments() {
		if m.Unix <= now+tolerance {
			continue
		}
		// A time in the future was wrong by an unknown amount.
		setBack = setBack || !m.Provisional
		if latest {
			*m = Moment{now, true}
		} else {
			*m = Moment{}
		}
	}
	if t.Agreed >= t.Settles {
		t.Gained = 0
	}
	if setForward || setBack {
		t.Settles, t.Contradicted = now+HoursPerDay*c.Hour, now
	}
	if setForward {
		t.Contradicted, t.Gained = t.Contradicted-step, t.Gained+step
	}
	if setBack {
		t.SetBackUntil = t.Settles
	}
	t.Known, t.Agreed, t.Outrun = true, c.Agreed, false
	finalBefore := c.Agreed
	if c.Agreed < t.Settles {
		finalBefore -= HoursPerDay * c.Hour
	}
	for m := range l.moments() {
		m.Provisional = m.Provisional && m.Unix >= finalBefore
	}
}

// An Agreement is an offset on which two clocks agreed, at some uptime.
type Agreement struct {
	Boot                       string
	UptimeMicros, OffsetMicros int64
}

func (a Agreement) Unix() int64 { return (a.UptimeMicros + a.OffsetMicros) / MicrosPerSecond }

// IsDatedBy reports whether an agreement shows that no pause came before the last batches. That is
// logged at once, since a boot would otherwise put in doubt all the time for which the machine was off.
// A request may have been in flight when the pause began, so a whole second must lie between them.
func (l *Manifest) IsDatedBy(a Agreement) bool {
	if !l.Timeline.Pausable {
		return false
	}
	last := l.LastUnagreed()
	return last > 0 && a.Unix() > last+1
}
