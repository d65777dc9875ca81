package schedule

import (
	"maps"
	"math"
	"time"

	"github.com/fernway/treetop/internal/plan"
)

// The links' time is counted in seconds, for each way of each link and for each asker. A link
// stops when it has used its share of the last 20 s, and then everything on it is late. So
// questions may take a burst of that share, and after it only what keeps the link from stopping.
const (
	// burstSeconds is that burst. A familiar question may take familiarSeconds more.
	burstSeconds, familiarSeconds = 5, 1.5
	// A link's remaining credit is to last for spreadSeconds.
	spreadSeconds = 10
	// A read is long if it takes over longSeconds of a link. Long ones yield to
	// shorter ones, so together they count for at most mostLong seconds, and leave room.
	longSeconds, mostLong = 1, 3.5
	// A question is held up if over one link in crowdedLinks has no room for it. A few are always in trouble.
	crowdedLinks = 40

	// An asker who has had all of the links' time lately must leave reserveSeconds of it to others.
	// A link with little share keeps only what that earns in reserveWindow seconds, or it could never be used at all.
	reserveSeconds, reserveWindow = 0.5, 8
	// useHalfLife is how fast an asker's use is forgotten.
	useHalfLife = 20 * time.Second
)

// An account is what questions have lately spent of one way of a link.
type account struct {
	// level drains as the link may be used for long, and was last brought up to date at.
	level float64
	at    time.Time
	// owed is for the calls that are still open, and owedShort for the short reads among them.
	owed, owedShort float64
}

// credits returns the seconds that each way of a link has left of its share.
func credits(l plan.Link) (down, up float64) {
	return l.DownCredit / max(l.Down, 1), l.UpCredit / max(l.Up, 1)
}

func (a *account) drain(now time.Time, share, credit float64) float64 {
	a.level, a.at = max(0, a.level-min(share, credit/spreadSeconds)*now.Sub(a.at).Seconds()), now
	return a.level
}

// A debt is what one call owes to an account.
type debt struct{ all, short float64 }

func (a *account) spend(now time.Time, share, credit, seconds float64, d *debt) {
	// The link keeps to its share, so what was booked beyond a few bursts has never been sent.
	level, most, short := a.drain(now, share, credit), 2.0*burstSeconds, seconds
	if seconds > longSeconds {
		most, short = max(level, mostLong), 0
	}
	a.level, a.owed, a.owedShort = min(level+seconds, most), a.owed+seconds, a.owedShort+short
	d.all, d.short = d.all+seconds, d.short+short
}

func (a *account) repay(d debt) {
	a.owed, a.owedShort = max(0, a.owed-d.all), max(0, a.owedShort-d.short)
}

// fits reports whether a read that takes so many seconds would leave the reserve. A link
// that is idle takes any long one, and the plan's budget decides whether that is too much.
func (a *account) fits(now time.Time, share, credit, seconds, reserve float64) bool {
	level, reserve := a.drain(now, share, credit), min(reserve, share*reserveWindow)
	inBurst := level+seconds+reserve <= burstSeconds
	if seconds > longSeconds {
		return a.owed < reserveSeconds && level < mostLong || inBurst && a.owed+seconds+max(reserve, 0) <= credit
	}
	// The short reads that are under way may each have a round to follow. Credit
	// comes back all the time, so a few may wait for it even when there is none.
	return inBurst && 2*a.owedShort+seconds <= max(credit-max(reserve, 0), longSeconds/2.0)
}

// wireBytes estimates a message with its headers, and its copies or parity.
func wireBytes(message float64) float64 { return message + min(message, 500) + message/8 + 150 }

// linkTime returns the seconds for which a read keeps each way of a link busy.
func linkTime(l plan.Link, read *plan.Read) (down, up float64) {
	return wireBytes(read.Down) / max(l.Down, 1), wireBytes(read.Up) / max(l.Up, 1)
}

// hasLinks reports whether the links can take some reads now, and keep so many seconds in reserve.
// With no reads, it reports whether they could take any.
func (s *Scheduler) hasLinks(now time.Time, members []*branch, reads []*plan.Read, reserve float64) bool {
	crowded := 0
	for i, b := range members {
		if b.Absence != nil || reads != nil && reads[i] == nil {
			continue
		}
		l := s.usualLink(b)
		var down, up float64
		if reads != nil {
			down, up = linkTime(l, reads[i])
		}
		downCredit, upCredit := credits(l)
		if !b.down.fits(now, l.Share, downCredit, down, reserve) || !b.up.fits(now, l.Share, upCredit, up, reserve) {
			if crowded++; crowded > len(members)/crowdedLinks {
				return false
			}
		}
	}
	return true
}

// hasLongRead reports whether a job's planned round has a long read.
func (s *Scheduler) hasLongRead(j *job) bool {
	for i, read := range j.planned.Reads {
		if read != nil {
			if down, up := linkTime(s.usualLink(j.members[i]), read); max(down, up) > longSeconds {
				return true
			}
		}
	}
	return false
}

// A use is the time of the slowest links that some questions have lately had, and the urgent ones among them.
type use struct{ all, urgent decaying }

type askers struct {
	uses     map[string]*use
	everyone use
}

func (a *askers) charge(now time.Time, asker string, class Class, seconds float64) {
	if a.uses[asker] == nil {
		maps.DeleteFunc(a.uses, func(_ string, u *use) bool { return now.Sub(u.all.at) > 10*useHalfLife })
		a.uses[asker] = &use{}
	}
	for _, u := range []*use{a.uses[asker], &a.everyone} {
		if u.all.add(now, useHalfLife, seconds); class == Urgent {
			u.urgent.add(now, useHalfLife, seconds)
		}
	}
}

// reserve returns the seconds of each link that an asker must leave to others.
func (a *askers) reserve(now time.Time, asker string) float64 {
	if a.uses[asker] == nil {
		return 0
	}
	return reserveSeconds * a.uses[asker].all.add(now, useHalfLife, 0) / max(a.everyone.all.add(now, useHalfLife, 0), 1e-9)
}

// isFrugal reports whether an asker's small familiar questions need no leave of the links. They are charged like any other,
// and so push the costly ones out. But all of them together must fit the share, and one asker's half of it.
func (s *Scheduler) isFrugal(now time.Time, asker string) bool {
	part := func(u *use) float64 { return u.urgent.add(now, useHalfLife, 0) * math.Ln2 / useHalfLife.Seconds() }
	return part(&s.everyone) < s.share && (s.uses[asker] == nil || part(s.uses[asker]) < s.share/2)
}
