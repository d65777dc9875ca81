package window

import (
	"testing"
	"time"
	_ "time/tzdata"
)

func TestLocalDaysMeetAtTheSameTimeWheneverTheyAreAskedFor(t *testing.T) {
	for name, want := range map[string]string{
		"Asia/Kolkata":     "2026-09-05T18:30:00Z",
		"America/Santiago": "2026-09-06T04:00:00Z", // its clocks skip this midnight
	} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		for hour := 1; hour < 24; hour++ {
			for _, today := range []string{"today", "2026-09-06", "00:00"} {
				now := time.Date(2026, 9, 6, hour, 1, 0, 0, zone)
				_, end, _ := Resolve("yesterday", today, now, Zones{Zone: name}.Calendar(3600))
				start, _, _ := Resolve(today, "", now, Zones{Zone: name}.Calendar(3600))
				if !end.Equal(start) || end.UTC().Format(time.RFC3339) != want {
					t.Fatalf("at %v yesterday ends at %v, and %s starts at %v; want %s", now, end.UTC(), today, start.UTC(), want)
				}
			}
		}
	}
}
