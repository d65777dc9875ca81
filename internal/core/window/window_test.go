package window

import (
	"strings"
	"testing"
	"time"
	_ "time/tzdata"
)

func TestResolve(t *testing.T) {
	const layout = "01-02 15:04:05"
	for _, test := range []struct {
		zone, now, since, until string
		hour                    int64
		want                    string
	}{
		{"Europe/Oslo", "01-04 14:20:00", "", "", 3600, ".."},
		{"Europe/Oslo", "01-04 14:20:00", "today", "", 3600, "01-04 00:00:00.."},
		{"Europe/Oslo", "01-04 14:20:00", "3h", "now", 3600, "01-04 11:00:00..01-04 14:20:00"},
		{"Europe/Oslo", "01-04 14:22:00", "15m", "now", 3600, "01-04 14:05:00..01-04 14:25:00"},
		{"Europe/Oslo", "01-04 14:22:00", "2h", "90m", 3600, "01-04 12:00:00..01-04 12:55:00"},
		{"Europe/Oslo", "01-04 14:20:00", "9:10", "09:20", 3600, "01-04 09:00:00..01-04 10:00:00"},
		{"Europe/Oslo", "01-04 14:20:00", "2d", "2027-01-04T08:00:00Z", 3600, "01-02 14:00:00..01-04 09:00:00"},
		{"Europe/Oslo", "01-04 14:20:07", "11s", "", 5, "01-04 14:19:55.."},
		// The coordinator widens a time that is this far back, and days are the fleet's.
		{"Europe/Oslo", "01-14 14:20:00", "7d", "3d", 3600, "01-07 14:20:00..01-11 14:20:00"},
		{"Europe/Oslo", "01-14 14:20:00", "2027-01-07", "2027-01-08", 3600, "01-07 00:00:00..01-08 00:00:00"},
		{"Asia/Tokyo", "01-14 14:20:00", "2026-12", "2027-01", 3600, "12-01 00:00:00..01-01 00:00:00"},
		{"UTC", "01-14 14:20:00", "2027-01-07", "2027-01-08", 3600, "01-07 00:00:00..01-08 00:00:00"},
		{"America/Denver", "01-14 14:20:00", "2027-01-07", "yesterday", 3600, "01-07 00:00:00..01-13 00:00:00"},
		// The 28th of March has 23 hours.
		{"Europe/Oslo", "03-29 00:30:00", "yesterday", "today", 3600, "03-28 00:00:00..03-29 00:00:00"},
		// India's midnight falls between the fleet's hours, and its days must still not overlap.
		{"Asia/Kolkata", "01-04 14:20:00", "yesterday", "today", 3600, "01-03 00:00:00..01-04 00:00:00"},
		{"Asia/Kolkata", "01-04 14:20:00", "2027-01-04", "2027-01-04 09:00", 3600, "01-04 00:00:00..01-04 09:30:00"},
		{"UTC", "01-04 14:20:00", "15:00", "", 3600, "future"},
		{"UTC", "01-04 14:20:00", "yesterday", "yesterday", 3600, "must end after"},
		{"UTC", "01-04 14:20:00", "-3h", "", 3600, "not a time"},
		{"UTC", "01-04 14:20:00", "", "2027-02-30", 3600, "not a time"},
	} {
		zone, err := time.LoadLocation(test.zone)
		if err != nil {
			t.Fatal(err)
		}
		now, _ := time.ParseInLocation("2006-"+layout, "2027-"+test.now, zone)
		since, until, err := Resolve(test.since, test.until, now, Zones{Zone: test.zone}.Calendar(test.hour))
		write := func(end time.Time) string {
			if end.IsZero() {
				return ""
			}
			return end.In(zone).Format(layout)
		}
		if got := write(since) + ".." + write(until); err == nil && got != test.want || err != nil && !strings.Contains(err.Error(), test.want) {
			t.Errorf("%+v: got %s, %v", test, got, err)
		}
	}
}

func TestAnEndBeforeTheStartIsRefusedThoughWideningWouldHideIt(t *testing.T) {
	if since, until, err := Resolve("09:40", "09:20", time.Date(2027, 1, 4, 15, 0, 0, 0, time.UTC), Calendar{Hour: 3600}); err == nil {
		t.Errorf("got %v to %v", since, until)
	}
}

func TestATimeInUTCIsNoLocalMidnight(t *testing.T) {
	now := time.Date(2027, 1, 4, 0, 20, 0, 0, time.FixedZone("IST", 5*3600+1800))
	if since, _, err := Resolve("2027-01-03T18:30:00Z", "", now, Calendar{Hour: 3600}); err != nil || now.Sub(since) != 20*time.Minute {
		t.Errorf("got %v: %v", since, err)
	}
}

func TestYesterdayEndsAtTheFleetsMidnight(t *testing.T) {
	now := time.Date(2027, 1, 4, 14, 20, 0, 0, time.FixedZone("IST", 5*3600+1800))
	_, until, err := Resolve("yesterday", "today", now, Zones{Zone: "Asia/Kolkata"}.Calendar(3600))
	if err != nil {
		t.Fatal(err)
	}
	if early := midnight(now, 0).Sub(until); early != 0 {
		t.Errorf("yesterday ends %v early", early)
	}
}
