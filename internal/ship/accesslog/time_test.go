package accesslog

import (
	"testing"
	"testing/synctest"
	"time"
	_ "time/tzdata"
)

func TestATimeWithNoZoneCanMeanTwoMoments(t *testing.T) {
	defer func(was *time.Location) { localZone = was }(localZone)
	for _, c := range []struct{ zone, text, now, ended, orEnded string }{
		{"Europe/London", "25/Oct/2026:01:30:00", "2026-10-25 09:00:00", "01:30", "00:30"},
		{"Europe/London", "25/Oct/2026:01:30:00", "2026-10-25 00:40:00", "00:30", "00:00"},
		{"Europe/London", "25/Oct/2026:01:30:00 +0100", "2026-10-25 09:00:00", "00:30", "00:00"},
		{"Europe/London", "25/Oct/2026:00:59:59", "2026-10-25 09:00:00", "23:59", "00:00"},
		{"Europe/London", "25/Oct/2026:02:00:00", "2026-10-25 09:00:00", "02:00", "00:00"},
		{"Europe/London", "29/Mar/2026:02:30:00", "2026-10-25 09:00:00", "01:30", "00:00"},
		{"America/New_York", "01/Nov/2026:01:30:00", "2026-11-02 00:00:00", "06:30", "05:30"},
	} {
		localZone, _ = time.LoadLocation(c.zone)
		synctest.Test(t, func(t *testing.T) {
			now, _ := time.Parse(time.DateTime, c.now)
			time.Sleep(time.Until(now))
			r := newParser(t, Rules{Counters: []string{"requests"}}).parse(`192.0.2.1 - - [` + c.text + `] "GET /a HTTP/1.1" 200 1`)
			if r.Ended.UTC().Format("15:04") != c.ended || r.OrEnded.UTC().Format("15:04") != c.orEnded {
				t.Errorf("%+v gave %v or %v", c, r.Ended, r.OrEnded)
			}
		})
	}
}
