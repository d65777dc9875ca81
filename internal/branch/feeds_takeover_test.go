package branch

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
)

func TestANewSenderReplacesOnlyOneThatStoppedBeforeIt(t *testing.T) {
	for overlaps, want := range map[bool]int{false: 1, true: 2} {
		var now uptime.Reading
		f := &feeds{now: time.Now, uptime: func() uptime.Reading { return now }, byID: map[feedID]feed{}}
		report := func(sender string, caughtUp bool) {
			now.Elapsed += time.Minute
			if err := f.note(feedID{"nginx", sender}, feedReport{at: time.Now(), log: true, caughtUp: caughtUp}); err != nil {
				t.Fatal(err)
			}
		}
		report("old", true)
		report("new", false)
		if overlaps {
			report("old", true)
		}
		report("new", true)
		if got := f.list(); len(got) != want {
			t.Errorf("overlapping: %t; the feeds are %v", overlaps, got)
		}
	}
}
