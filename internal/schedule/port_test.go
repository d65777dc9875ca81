package schedule

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/plan"
)

// The farthest branches leave first, so their replies come closer together than the calls left. They are often far shorter than the plan allows for.
func TestShortRepliesComeNoFasterThanThePortCarries(t *testing.T) {
	const branches, window = 4000, 50 * time.Millisecond
	w := newWorld(Config{})
	w.Port = Port{Packets: 25_000, Bytes: 1e9}
	packets := map[time.Duration]float64{}
	for i := range branches {
		l := plan.Link{RTT: 0.6 - 0.4*float64(i)/branches, Up: 16_000, Down: 16_000}
		depart := w.bookPort(w.now, &Call{Class: Urgent, booking: w.newBooking(l, &plan.Read{Down: 40, Up: 1000})})
		packets[(depart.Sub(w.now) + seconds(l.RTT)).Truncate(window)] += CallPackets
	}
	for at, n := range packets {
		if most := 1.1 * w.Port.Packets * window.Seconds(); n > most {
			t.Errorf("%.0f packets come in the %v from %v, and there is room for %.0f", n, window, at, most)
		}
	}
}
