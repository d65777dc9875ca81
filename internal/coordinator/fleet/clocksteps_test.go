package fleet

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/sys/uptime"
)

func TestOnlyStepsOfTheFleetsTimeOutlastABoot(t *testing.T) {
	steps := loadClockSteps("")
	for i, reading := range []struct {
		boot                string
		wall, up            int64
		agreeing, differing int
		want                int64
	}{
		{"first", 1000, 10, 1, 0, 0},
		{"first", 9000, 810, 0, 0, 7200}, // every branch is off
		{"second", 5, 5, 0, 0, 7200},     // it has booted with no time
		{"second", 9500, 9, 0, 0, 7200},
		{"second", 9501, 10, 3, 0, 7200},
		{"second", 2311, 20, 3, 0, 0},
		{"second", 3321, 30, 0, 3, 1000}, // it alone is wrong
		{"third", 2400, 10, 3, 0, 0},
	} {
		now, up := time.Unix(reading.wall, 0), uptime.Reading{Boot: reading.boot, Elapsed: time.Duration(reading.up) * time.Second}
		steps = steps.after(now, up, reading.agreeing, reading.differing)
		if got := steps.sumAt(now, up); got != reading.want {
			t.Errorf("after reading %d the sum is %d, want %d", i, got, reading.want)
		}
	}
}
