package window

import (
	"testing"
	"time"
)

func TestASlidingEdgeKeepsItsAge(t *testing.T) {
	const hour = 3600
	day := time.Date(2030, 1, 10, 0, 0, 0, 0, time.UTC)
	last := func(d time.Duration) func(time.Time) int64 {
		return func(now time.Time) int64 { return At(now, hour).Floor(now.Add(-d)) }
	}
	for name, c := range map[string]struct {
		edge func(now time.Time) int64
		// An edge that passes a midnight is counted in days meanwhile.
		ages int
	}{
		"5m":          {last(5 * time.Minute), 2},
		"1h":          {last(time.Hour), 2},
		"6h":          {last(6 * time.Hour), 2},
		"today":       {func(now time.Time) int64 { return now.Truncate(24 * time.Hour).Unix() }, 1},
		"a retention": {func(now time.Time) int64 { return now.Truncate(24*time.Hour).AddDate(0, 0, -30).Unix() }, 1},
	} {
		ages := map[Age]bool{}
		for now := day; now.Before(day.AddDate(0, 0, 3)); now = now.Add(47 * time.Second) {
			age := AgeOf(c.edge(now), now, hour)
			ages[age] = true
			if got := age.At(now); got != c.edge(now) {
				t.Fatalf("%s at %v: %+v gives %d, want %d", name, now, age, got, c.edge(now))
			}
		}
		if len(ages) != c.ages {
			t.Errorf("%s had the ages %v", name, ages)
		}
	}
}
