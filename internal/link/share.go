package link

import "time"

const (
	// shareWindow is the time over which Treetop keeps to its share.
	shareWindow = 20 * time.Second
	slotLength  = 500 * time.Millisecond
	// One slot more than the window, so that the slots cover any window that ends now.
	slots = int64(shareWindow/slotLength) + 1
)

// A tier is the part of a window's budget up to which some traffic may spend.
// Each kind thus leaves credit for the kinds above it, and all of them for
// heartbeats and acknowledgements.
type tier float64

const (
	tierUrgent tier = 0.96
	// tierDial is for handshakes, and for the copies of urgent calls.
	tierDial     tier = 0.89
	tierOrdinary tier = 0.82
	// tierLong is for transfers that one window's budget cannot finish.
	tierLong       tier = 0.70
	tierBackground tier = 0.56
)

// tierOf returns a message's tier, unless the pacer finds it to be long.
func tierOf(class Class, size int) tier {
	switch {
	case class == Urgent && size <= smallMessage:
		return tierUrgent
	case class == Background && size > maxShard:
		return tierBackground
	}
	return tierOrdinary
}

// sustained is the part of its share that an endless transfer gets.
const sustained = float64(tierLong) * float64(slots-1) / float64(slots)

// A meter counts the link time used in the last window. Unlike a token bucket
// with the same guarantee, it lets a question spend the whole budget at full
// speed. It counts time and not bytes so that a fall in the rate does not turn
// what was sent before into a debt.
type meter struct {
	origin time.Time
	newest int64 // slots since origin
	used   [slots]time.Duration
	total  time.Duration // Σ used
}

func (m *meter) advance(now time.Time) {
	slot := int64(now.Sub(m.origin) / slotLength)
	for m.newest = max(m.newest, slot-slots); m.newest < slot; {
		m.newest++
		m.total -= m.used[m.newest%slots]
		m.used[m.newest%slots] = 0
	}
}

// add counts wire bytes on a link of that rate.
func (m *meter) add(now time.Time, bytes int, rate float64) {
	m.advance(now)
	m.used[m.newest%slots] += airtime(bytes, rate)
	m.total += airtime(bytes, rate)
}

// spent returns the part of a share's budget that is gone.
func (m *meter) spent(now time.Time, share float64) float64 {
	m.advance(now)
	return m.total.Seconds() / (share * shareWindow.Seconds())
}

// credit returns the seconds for which an ordinary transfer may go on.
func (m *meter) credit(now time.Time, share float64) float64 {
	return max(float64(tierOrdinary)-m.spent(now, share), 0) * share * shareWindow.Seconds()
}

// forgive scales what is spent down to a tier, if it is above that.
func (m *meter) forgive(now time.Time, share float64, to tier) {
	factor := within(m.spent(now, share), float64(to))
	m.total = 0
	for i, used := range m.used {
		m.used[i] = time.Duration(float64(used) * factor)
		m.total += m.used[i]
	}
}

// stretch multiplies what has been used since some time.
func (m *meter) stretch(since time.Time, factor float64) {
	for slot := max(int64(later(since, m.origin).Sub(m.origin)/slotLength), m.newest-slots+1); slot <= m.newest; slot++ {
		more := time.Duration(float64(m.used[slot%slots]) * (factor - 1))
		m.used[slot%slots], m.total = m.used[slot%slots]+more, m.total+more
	}
}

// nextSlot returns when spent may next fall.
func (m *meter) nextSlot() time.Time { return m.origin.Add(time.Duration(m.newest+1) * slotLength) }
