package protocol

import "time"

// The share allows a budget of bytes in any ShareWindow. One rule keeps to it: a packet may go if every window that
// is still open has room for it, beside what that window has carried and what must be kept for the rest of it.
// Keeping something back stops one burst from taking the whole budget, and leaving nothing for 20 s.

// A tier says how much of the budget some kind of packet may use.
type tier struct {
	// A window is full at limit. Of that, keep is held back at its start, and released evenly. So an idle link
	// has limit-keep for a burst, a busy one always gets keep in a window, and a long transfer averages limit.
	limit, keep float64
}

// Each tier leaves room for those before it. Signals and acknowledgements never wait, and live on what the first leaves.
const (
	briefTier = iota
	ordinaryTier
	pageTier
	backgroundTier
)

var tiers = [...]tier{
	briefTier: {0.98, 0.25}, ordinaryTier: {0.95, 0.55}, pageTier: {0.87, 0.53}, backgroundTier: {0.75, 0.55},
}

// Parity goes while pages could. After that only brief messages get any, and it takes at most parityPart of the share over parityBurst.
const parityPart, parityBurst = 0.11, 3 * time.Second

// However little room is left, questions' messages get leastPart of the share. Only a link that has proved to be
// much slower than was believed needs that, and it may then be used a little beyond its share for one window.
const leastPart = 0.1

// usualPart is about how much of the share a long Ordinary transfer gets, once it has made its burst.
const usualPart = 0.75

// An account is what one connection has sent lately, in budgets.
type account struct {
	// slots[i] is of the second that ended i seconds before end.
	slots [ShareWindow/time.Second + 1]usage
	end   time.Duration
}

// Most bytes are spent when the account has room for them. Those that could not wait, such as a test's, are lost to it
// instead: its windows are then that much smaller. So calls go on more slowly, where a burst of their own would stop them.
type usage struct{ spent, lost float64 }

// newAccount assumes that another connection has just made a burst, so that the share holds as they come and go.
func newAccount(now time.Duration) account {
	a := account{end: now}
	a.at(now).spent = tiers[ordinaryTier].limit - tiers[ordinaryTier].keep
	return a
}

// at returns the present second's usage.
func (a *account) at(now time.Duration) *usage {
	if now >= a.end {
		seconds := (now-a.end)/time.Second + 1
		shift := min(int(seconds), len(a.slots))
		copy(a.slots[shift:], a.slots[:])
		clear(a.slots[:shift])
		a.end += seconds * time.Second
	}
	return &a.slots[0]
}

// scale revalues what has been sent since some time, when the budget turns out to have been a different number of bytes.
func (a *account) scale(since time.Duration, by float64) {
	for i := 0; i < len(a.slots) && a.end-time.Duration(i)*time.Second > since; i++ {
		a.slots[i] = usage{by * a.slots[i].spent, by * a.slots[i].lost}
	}
}

// room returns how many budgets a tier may send now, and when that is first above zero.
func (a *account) room(now time.Duration, t tier) (room float64, at time.Duration) {
	room, at = t.limit-t.keep, now
	size, spent, closes := t.limit, 0.0, a.end+ShareWindow
	for i := 0; i < len(a.slots) && closes > now; i, closes = i+1, closes-time.Second {
		size, spent = size-a.slots[i].lost, spent+a.slots[i].spent
		if spent >= size {
			return 0, max(at, closes)
		}
		release := t.keep / t.limit * size / ShareWindow.Seconds()
		room = min(room, size-spent-release*(closes-now).Seconds())
		at = max(at, closes-seconds((size-spent)/release))
	}
	return max(room, 0), at
}

// Packets leave a little slower than the link's rate, and never more than one full packet
// ahead of it. So they queue here, where urgent ones can pass, and a policer finds none to drop.
const (
	paceGain = 0.97
	// paceBurst is between our longest packet and the 1,500 bytes that any policer must let through.
	paceBurst = 1400
	// timerGrain is how late a timer may be. A link so fast that several packets take less gets them together.
	timerGrain = 5 * time.Millisecond
)

// A pacer spaces packets out.
type pacer struct {
	// freeAt is when the link will have sent all that it was given.
	freeAt time.Duration
}

// readyAt returns when a packet may go on a link of some rate.
func (p *pacer) readyAt(wire int, rate float64) time.Duration {
	return p.freeAt + airtime(wire, rate) - max(airtime(paceBurst, rate), timerGrain)
}

func (p *pacer) spend(now time.Duration, wire int, rate float64) {
	p.freeAt = max(p.freeAt, now) + airtime(wire, paceGain*rate)
}
