package protocol

import (
	"slices"
	"time"
)

// The allowance is the bytes that the share lets a link carry in any ShareWindow. One rule keeps to it: a packet
// may go if every window that includes the present has room for it. A window's room is the allowance, less what it
// has carried, less a reserve for the time that it has left. Without that reserve one burst could leave nothing for 20 s.

// A quota says how much of the allowance some kind of packet may use.
type quota struct {
	// A window is full at limit. Of that, keep is held back at its start, and released evenly. So an idle link
	// has limit-keep for a burst, a busy one always gets keep in a window, and a long transfer averages limit.
	limit, keep float64
}

// Each quota leaves room for those before it. Signals and acknowledgements never wait, and use what the first leaves.
const (
	briefQuota = iota
	ordinaryQuota
	pageQuota
	backgroundQuota
)

var quotas = [...]quota{
	briefQuota: {0.98, 0.25}, ordinaryQuota: {0.95, 0.4}, pageQuota: {0.87, 0.53}, backgroundQuota: {0.55, 0.45},
}

// usualBurst is how much of an allowance a question may take at once.
var usualBurst = quotas[ordinaryQuota].limit - quotas[ordinaryQuota].keep

// However little room is left, messages get leastPart of the share. That is less than any quota releases, so it matters only
// when tests and signals have taken the room. A link that has proved much slower than was believed may then go a little beyond its share.
const leastPart = 0.1

// Dials do not wait for room. A handshake may come when a window is nearly over, and needs handshakeReserve beyond what the quotas leave.
const handshakeReserve = 4 << 10

// A branch's dials wait for room on the way up (dials.go), but it cannot see the coordinators' accounts, and dials that keep
// failing draw more than a question's quota releases. So a coordinator keeps drawnKeep of each window back, or else leaves drawnReserve unused.
// So does a branch whose rate is untested or has fallen, since its link may prove slower still.
const drawnKeep, drawnReserve = 0.55, 20 << 10

// usualPart is about how much of the share a long Ordinary transfer gets, once it has made its burst.
const usualPart = 0.75

// A window touches so many whole seconds.
const slots = int(ShareWindow/time.Second) + 1

// An account is what one connection has sent lately, in allowances.
type account struct {
	booked booking
	// slots[i] is of the second that ended i seconds before end.
	end   time.Duration
	slots [slots]usage
}

// A usage is one second's bytes. Spent bytes waited for room. Lost bytes, such as a test's, could not wait, and
// shrink each window and its reserve in proportion. So after a test calls go on more slowly, instead of stopping.
type usage struct{ spent, lost float64 }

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

// lose adds to what was lost in the second of some time, which may be past.
func (a *account) lose(at time.Duration, lost float64) {
	a.at(at)
	if i := int((a.end - at - 1) / time.Second); i < len(a.slots) {
		a.slots[i].lost = max(a.slots[i].lost+lost, 0)
	}
}

// scale revalues what has been sent since some time, when the allowance turns out to have been a different number of bytes.
func (a *account) scale(since time.Duration, by float64) {
	for i := 0; i < len(a.slots) && a.end-time.Duration(i)*time.Second > since; i++ {
		a.slots[i] = usage{by * a.slots[i].spent, by * a.slots[i].lost}
	}
}

// room returns how many allowances a quota may send now, and when that is first above zero.
func (a *account) room(now time.Duration, t quota) (room float64, at time.Duration) {
	room, at = t.limit-t.keep, now
	lost, spent, closes := 0.0, 0.0, a.end+ShareWindow
	release := t.keep / t.limit / float64(ShareWindow) // of a window's size, in a nanosecond
	for i := 0; i < len(a.slots) && closes > now; i, closes = i+1, closes-time.Second {
		lost, spent = lost+a.slots[i].lost, spent+a.slots[i].spent
		size := t.limit - lost - a.booked.kept(t, closes)
		if spent >= size {
			return 0, max(at, closes)
		}
		left := size*(1-release*float64(closes-now)) - spent
		if left < room {
			room = left
		}
		if left < 0 {
			at = max(at, closes-time.Duration((size-spent)/(size*release)))
		}
	}
	return max(room, 0), at
}

// isLow reports whether messages may be waiting for room.
func (a *account) isLow(now time.Duration) bool {
	room, _ := a.room(now, quotas[ordinaryQuota])
	return room < usualBurst/4
}

// hasLost reports whether the last window has any lost bytes.
func (a *account) hasLost(now time.Duration) bool {
	a.at(now)
	return slices.ContainsFunc(a.slots[:], func(u usage) bool { return u.lost > 0 })
}

// refill returns the connection's share in bytes a second, while it is asking.
func (e *End) refill() float64 { return e.share * e.due * e.way.rate }

// allowance returns the bytes that this connection may take in a window, of a way that has some rate.
// A packet may go as long as there is any room at all, so two are taken off, and handshakeReserve, or a third of the allowance if that is less.
func (e *End) allowance(rate float64) float64 {
	all := e.share * e.part * rate * ShareWindow.Seconds()
	return max(all-2*maxWire-e.part*handshakeReserve, 2*all/3)
}

// spend enters a packet in the account.
func (e *End) spend(now time.Duration, wire int) {
	e.account.at(now).spent += float64(wire) / e.allowance(e.way.rate)
	e.way.odometer.at(now).spent += float64(wire)
}

// room returns how many allowances a quota may send now, and when that is first above zero.
func (e *End) room(now time.Duration, q quota) (room float64, at time.Duration) {
	_, isCaller := e.role.(*Caller)
	if sure := e.way.tested && e.way.rate >= e.way.usual; !isCaller && sure || q.keep > quotas[ordinaryQuota].keep {
		return e.account.room(now, q)
	}
	reserve := min(e.part*drawnReserve/e.allowance(e.way.rate), quotas[briefQuota].keep)
	room, at = e.account.room(now, quota{q.limit - reserve, q.keep})
	slowly, slowlyAt := e.account.room(now, quota{q.limit, drawnKeep})
	return max(room, slowly), min(at, slowlyAt)
}

// credit returns how many bytes a quota may send at once.
func (e *End) credit(now time.Duration, quota int) float64 {
	room, _ := e.room(now, quotas[quota])
	return room * e.allowance(e.way.rate)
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
