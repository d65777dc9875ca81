package accesslog

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// readIn returns when each request of a log ended, for a reader in some zone at some time.
func readIn(t *testing.T, zone string, now time.Time, rules Rules, log string) (ends [][2]time.Time) {
	defer func(was *time.Location) { localZone = was }(localZone)
	localZone = zoneCalled(t, zone)
	rules.Counters = []string{"requests"}
	synctest.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(now))
		for r := range newParser(t, rules).Records([]byte(log)) {
			if r.Kind != Traffic || r.Cause != nil {
				t.Errorf("%s gives %v", r.Line, r.Cause)
			}
			ends = append(ends, [2]time.Time{r.Ended, r.OrEnded})
		}
	})
	return ends
}

func zoneCalled(t *testing.T, name string) *time.Location {
	zone, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	return zone
}

func asJSON(text string) string {
	quoted, _ := json.Marshal(text)
	return string(quoted)
}

var (
	testZones = []string{"Etc/UTC", "Europe/Berlin", "America/New_York", "Asia/Kathmandu"}
	testEnd   = time.Date(2026, 12, 31, 23, 20, 0, 0, time.UTC)
)

func TestAWrapperShowsTheZoneOfItsLine(t *testing.T) {
	for _, writer := range testZones {
		at := testEnd.In(zoneCalled(t, writer))
		stamp, utc := at.Format(time.RFC3339), testEnd.Format(time.RFC3339)
		for line, rules := range map[string]Rules{
			`192.0.2.1:34884 [` + at.Add(-20*time.Minute).Format("02/Jan/2006:15:04:05.000") + `] web origin/web1 0/0/0/2/1200000 200 9 - - ---- 1/1/0/0/0 0/0 "GET /a HTTP/1.1"`: {},
			`192.0.2.1 - - [` + at.Format("02/Jan/2006:15:04:05") + `] "GET /a HTTP/1.1" 200 9`:                                                                                   {},
			`{"time":"` + at.Format(time.DateTime) + `","url":"/a","status":200}`:                                                                                                 {},
			`/a ` + at.Format(time.DateTime): {Pattern: `^(?P<url>/\S*) (?P<time>.*)$`},
		} {
			for _, wrapped := range []string{
				stamp + " gate proxy[812]: " + line, "<134>1 " + stamp + " gate proxy 812 - - " + line, utc + " stdout F " + line,
				`{"log":` + asJSON(line+"\n") + `,"stream":"stdout","time":"` + utc + `"}`,
				fmt.Sprintf(`{"MESSAGE":%s,"__REALTIME_TIMESTAMP":"%d"}`, asJSON(line), testEnd.UnixMicro()),
			} {
				for _, reader := range testZones {
					if got := readIn(t, reader, testEnd.AddDate(0, 1, 0), rules, wrapped); !got[0][0].Equal(testEnd) || !got[0][1].IsZero() {
						t.Errorf("%s\nread in %s ended at %v", wrapped, reader, got)
					}
				}
			}
		}
	}
}

// A collector may have read a line an hour late, or on time from a container in UTC.
func TestACollectorsTimeLeavesBothZones(t *testing.T) {
	record := `{"file":"a.log","timestamp":"2026-12-31T23:20:00Z","message":"192.0.2.1 - - [31/Dec/2026:23:20:00] \"GET /a HTTP/1.1\" 200 9"}`
	if got := readIn(t, "Europe/Berlin", testEnd.AddDate(0, 1, 0), Rules{}, record); !got[0][0].Equal(testEnd) || !got[0][1].Equal(testEnd.Add(-time.Hour)) {
		t.Errorf("it ended at %v", got)
	}
}

func TestCaddysWallClockIsInUTCOrLocal(t *testing.T) {
	const dated, cached = `,"resp_headers":{"Date":["Thu, 31 Dec 2026 23:20:00 GMT"]}`, `,"resp_headers":{"Age":["3600"],"Date":["Thu, 31 Dec 2026 22:20:00 GMT"]}`
	for _, reader := range testZones[1:] {
		for _, writer := range []string{"Etc/UTC", reader} {
			wall := testEnd.In(zoneCalled(t, writer)).Format("2006/01/02 15:04:05.000")
			for _, start := range []string{wall + "\tINFO\thttp.log.access\thandled request\t{", `{"level":"info","ts":"` + wall + `","logger":"http.log.access",`} {
				line := func(more string) string { return start + caddyRequest + `,"size":1,"status":200` + more + "}\n" }
				later := testEnd.AddDate(0, 1, 0)
				for _, ends := range [][][2]time.Time{
					readIn(t, reader, later, Rules{}, line("")+line(cached)+line(dated)+line("")),
					readIn(t, reader, testEnd.Add(time.Second), Rules{}, line("")),
					readIn(t, reader, later, Rules{}, "2026-12-31T23:20:00Z stderr F "+line("")),
				} {
					if slices.ContainsFunc(ends, func(e [2]time.Time) bool { return !e[0].Equal(testEnd) || !e[1].IsZero() }) {
						t.Errorf("%sread in %s ended at %v", line(""), reader, ends)
					}
				}
				if got := readIn(t, reader, later, Rules{}, line(cached))[0]; got[1].IsZero() || !slices.ContainsFunc(got[:], testEnd.Equal) {
					t.Errorf("%sshows no zone, and read in %s ended at %v", line(cached), reader, got)
				}
			}
		}
	}
}

func TestATimeIsReadOrMarked(t *testing.T) {
	for text, isRead := range map[string]bool{
		`1.7987592e+09`: true, `1.7987592E12`: true, `1.7987592e+18`: true, `"31 Dec 2026"`: false, `"11:20PM"`: false, `179875920000`: false,
	} {
		for r := range newParser(t, Rules{Counters: []string{"requests"}}).Records([]byte(`{"url":"/a","status":200,"time":` + text + `}`)) {
			if r.Ended.Equal(testEnd) != isRead || (r.Cause == errBadTime) == isRead {
				t.Errorf("%s gives %v and %v", text, r.Ended, r.Cause)
			}
		}
	}
}

func TestTrafficServersRoutesCountAtTheirEnds(t *testing.T) {
	line := func(millis, route string) string {
		return fmt.Sprintf("%d.000 %s 192.0.2.1 TCP_MISS/200 9 GET http://h/a - %s/10.0.2.1 image/png\n", testEnd.Unix(), millis, route)
	}
	for log, want := range map[string]string{
		line("2400000", "PARENT_HIT") + line("0", "NONE"):            "40m0s",
		line("2400000", "EMPTY") + line("5", "DIRECT"):               "40m0s",
		line("90000", "PARENT_HIT"):                                  "1m30s",
		line("2400000", "PARENT_HIT") + line("     0", "HIER_NONE"):  "0s",
		line("2400000", "PARENT_HIT") + line("    12", "PARENT_HIT"): "0s",
		line("2400000", "FIRSTUP_PARENT"):                            "0s",
		line("2400000", "PARENT_HIT"):                                "40m0s 0s",
	} {
		var got []string
		for _, at := range readIn(t, "Etc/UTC", testEnd.AddDate(0, 1, 0), Rules{}, log)[0] {
			if !at.IsZero() {
				got = append(got, at.Sub(testEnd).String())
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("the first of\n%sended %v after its time, want %s", log, got, want)
		}
	}
}
