package window

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

var someZones = []string{"", "Europe/Berlin", "Asia/Kathmandu", "America/Santiago", "Pacific/Kiritimati", "Pacific/Pago_Pago", "Australia/Lord_Howe"}

var newYear = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func TestAMonthGoesByTheZoneAndItsSummerTime(t *testing.T) {
	c := Zones{Zone: "Europe/Berlin"}.Calendar(3600)
	for month, want := range map[string]string{"2026-03": "2026-02-28T23:00:00Z", "2026-04": "2026-03-31T22:00:00Z", "2026-11": "2026-10-31T23:00:00Z"} {
		if start, isDay := c.ParseDay(month, newYear); !isDay || start.UTC().Format(time.RFC3339) != want {
			t.Errorf("%s starts at %v, want %s", month, start.UTC(), want)
		}
	}
	for _, test := range [][3]string{{"2026-04-01", "7d", "2026-03-25"}, {"2026-03-31", "1mo", "2026-02-28"}, {"2026-07", "1y", "2025-07"}} {
		from, _ := c.ParseDay(test[0], newYear)
		want, _ := c.ParseDay(test[2], newYear)
		if shift, err := ParseShift(test[1]); err != nil || !c.Earlier(from, shift).Equal(want) {
			t.Errorf("%q: got %v, %v", test, c.Earlier(from, shift), err)
		}
	}
}

// Branches have cut their counts at the midnights that have passed, so those must never move.
func TestAChangeOfZoneMovesNoDayThatHasBegun(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		hour := rapid.SampledFrom([]int64{1, 12, 3600}).Draw(t, "hour")
		zones, now := Zones{Zone: rapid.SampledFrom(someZones).Draw(t, "first")}, newYear.Unix()
		for range mostEarlierZones {
			now += rapid.Int64Range(0, 60*hour).Draw(t, "passed")
			to := rapid.SampledFrom(someZones).Draw(t, "to")
			was := zones.Calendar(hour)
			zones = zones.Changed(to, now, hour)
			is, today := zones.Calendar(hour), was.DateOf(now)
			for d := today - 20; d < today+5; d++ {
				if d <= today && is.Start(d) != was.Start(d) || d > today && is.Start(d) <= now || is.Start(d) >= is.Start(d+1) || is.DateOf(is.Start(d)) != d {
					t.Fatalf("%+v at %d: %v starts at %d, and did at %d", zones, now, d, is.Start(d), was.Start(d))
				}
			}
			if chosen := (Zones{Zone: to}).Calendar(hour); is.Start(today+4) != chosen.Start(today+4) {
				t.Fatalf("%+v has not come into force after four days", zones)
			}
		}
	})
}

func TestAGridRoundsToTheNearestOfItsTimes(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c := Zones{Zone: rapid.SampledFrom(someZones).Draw(t, "zone")}.Calendar(3600)
		now := newYear.Unix() + rapid.Int64Range(0, 400*secondsPerDay).Draw(t, "now")
		today := c.DateOf(now)
		var times []int64
		for d := today - 500; d <= today+1; d++ {
			if d >= today-KeptDays || d == d.Month() {
				times = append(times, c.Start(d))
			}
		}
		for at := down(now, 3600) - KeptHours*3600; at < now+3600; at += 300 {
			if at%3600 == 0 || at >= now-StepHours*3600 {
				times = append(times, at)
			}
		}
		slices.Sort(times)
		at := now - rapid.Int64Range(0, 450*secondsPerDay).Draw(t, "ago")
		ceil, exact := slices.BinarySearch(times, at)
		floor := ceil
		if !exact {
			floor--
		}
		grid := c.Grid(time.Unix(now, 0)).WithDaysFrom(c.Start(today - KeptDays))
		if down, up := grid.Floor(time.Unix(at, 0)), grid.Ceil(time.Unix(at, 0)); down != times[floor] || up != times[ceil] {
			t.Fatalf("%d rounds to %d and %d, want %d and %d", at, down, up, times[floor], times[ceil])
		}
	})
}
