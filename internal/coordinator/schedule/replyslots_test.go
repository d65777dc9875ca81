package schedule

import (
	"fmt"
	"testing"
	"time"
)

// A departure is a call, and when it left.
type departure struct {
	*Call
	at time.Duration
}

// sendLongReads asks so many lookups at once, whose replies are each to take a second of their links. The links are from
// 128 to 2,000 Kb/s, and together carry twice what the port does. It returns the calls, which are never answered.
func sendLongReads(t *testing.T, questions int) (w *world, calls []departure) {
	const branches = 300
	w = newWorld(Config{NoUpkeep: true})
	for i := range branches {
		kbps := []int{128, 512, 2000}[i%3]
		w.port.Bytes += float64(kbps) * 125 / 2
		w.add(time.Duration(200+i*37%400)*time.Millisecond, kbps, "west", 0)
	}
	w.port.Packets = 1e6
	w.observe()
	for i := range questions {
		w.Ask(w.now, &Question{Key: fmt.Sprint("/", i), Asker: fmt.Sprint(i)})
	}
	for ; len(calls) < questions*branches; w.now = w.now.Add(time.Millisecond) {
		if w.now.Sub(w.origin) > defaultBudget {
			t.Fatalf("only %d calls have left", len(calls))
		}
		actions := w.Advance(w.now)
		for _, task := range actions.Compute {
			task.Run()
			for _, round := range task.rounds {
				for b, read := range round.Reads {
					read.Up = w.sites[b].Link.Up
				}
			}
			w.Computed(w.now, task)
		}
		for _, c := range actions.Send {
			w.open[c] = w.now
			calls = append(calls, departure{c, w.now.Sub(w.origin)})
		}
	}
	return w, calls
}

func TestLongRepliesFillThePortAndNoMore(t *testing.T) {
	t.Parallel()
	const questions, window = 2, 100 * time.Millisecond
	w, calls := sendLongReads(t, questions)
	// Each link sends its replies one after another, at its rate.
	free, bytes, all := map[int]time.Duration{}, map[time.Duration]float64{}, 0.0
	var last time.Duration
	for _, c := range calls {
		begins := max(c.at+seconds(c.branch.Link.RTT), free[c.Place])
		free[c.Place] = begins + time.Second
		last, all = max(last, free[c.Place]), all+c.branch.Link.Up
		for at := begins; at < free[c.Place]; at += time.Millisecond {
			bytes[at.Truncate(window)] += c.branch.Link.Up / 1000
		}
	}
	for at, n := range bytes {
		if most := 1.1 * w.port.Bytes * window.Seconds(); n > most {
			t.Errorf("%.0f bytes come in the %v from %v, and there is room for %.0f", n, window, at, most)
		}
	}
	// The last replies need a round trip and their own second, beside the port's time for the others.
	if least := seconds(all / w.port.Bytes / longRoom); last > least+1600*time.Millisecond {
		t.Errorf("replies that take %v of the port have come after %v", least, last)
	}
}

func TestSlowLinksDoNotWaitForAnEarlierRoundsFastOnes(t *testing.T) {
	t.Parallel()
	_, calls := sendLongReads(t, 2)
	for _, c := range calls {
		// The way out takes the first round's calls for under half a second.
		if c.branch.Link.Up == 128*125 && c.at > 500*time.Millisecond {
			t.Fatalf("a call to %s, on the slowest kind of link, has left after %v", c.branch.Name, c.at)
		}
	}
}

func TestASlotPassesOnWhatItHasNoRoomFor(t *testing.T) {
	t.Parallel()
	var slots replySlots
	full := replySlot.Seconds()
	slots.book(span{first: 5, slots: 2, each: 0.75 * full})
	slots.book(span{first: 6, slots: 1, each: 1.5 * full})
	for slot, want := range map[int64]string{4: "0.00", 5: "0.75", 6: "1.00", 7: "1.00", 8: "0.25", 9: "0.00", 6 + slotsAhead: "0.00"} {
		if got := fmt.Sprintf("%.2f", slots.booked(slot)/full); got != want {
			t.Errorf("slot %d is %s full, not %s", slot, got, want)
		}
	}
}
