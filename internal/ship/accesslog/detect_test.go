package accesslog

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"
)

// writeLog returns the same traffic in any layout, with what it must count and when its requests
// ended. A layout names its fields as nginx does. ${quote} starts a part that is one JSON string.
func writeLog(layout string) (log string, want map[string][6]uint64, ends []time.Time) {
	want = map[string][6]uint64{}
	for i, r := range []struct {
		method, host, target string
		status, size         uint64
		cache                string
	}{
		{"GET", "shop.example", "/img/a.png", 200, 1000, "MISS"},
		{"GET", "shop.example", "/img/a.png", 200, 1000, "HIT"},
		{"GET", "cdn.example", "/img/a.png", 200, 404, "HIT"},
		{"GET", "shop.example", "/v.mp4?id=1", 206, 5000, "HIT"},
		{"GET", "shop.example", "/v.mp4?id=2", 206, 300, "MISS"},
		{"GET", "shop.example", "/gone", 404, 200, "MISS"},
		{"GET", "shop.example", "/img/a.png", 503, 9000, "MISS"},
		{"PURGE", "shop.example", "/img/a.png", 200, 240, "MISS"},
		{"BAN", "shop.example", "/", 200, 240, "MISS"},
		{"HEAD", "shop.example", "/img/a.png", 304, 0, "HIT"},
	} {
		at := time.Date(2027, 1, 8, 6, 0, i, 0, time.FixedZone("", 3600))
		path, query, _ := strings.Cut(r.target, "?")
		url, other := "http://"+r.host+r.target, map[string]string{"HIT": "MISS", "MISS": "HIT"}[r.cache]
		fields := map[string]any{
			"start": "192.0.2.1 - - [$time_local]", "headers": `"https://www.example.org/" "Mozilla/5.0 (X11)"`,
			"nginx": `$start "$absolute" $status $size $headers cache=$cache`,
			"bare":  `$start "$request" $status $size $headers`,
			"squid": `$msec     12 192.0.2.1 TCP_$cache/$status $size $method $url - HIER_DIRECT/198.51.100.1 image/png`,
			"json":  `{"time":"$msec","method":"$method","host":"$host","request_uri":"$target",$rest}`,
			"rest":  `"status":$status,"body_bytes_sent":$size,"upstream_cache_status":"$cache"`,
			"asked": `"time":"$iso","method":"$method","url":"$url"`,
			"when":  `"time":"$iso","method":"$method"`,

			"request": r.method + " " + r.target + " HTTP/1.1", "absolute": r.method + " " + url + " HTTP/1.1",
			"method": r.method, "host": r.host, "target": r.target, "url": url, "uri": path, "args": query,
			"dashed_args": map[bool]string{true: "-", false: query}[query == ""],
			"status":      r.status, "size": r.size, "cache": r.cache, "other": other, "handling": strings.ToLower(r.cache),
			"time_local": at.Format("02/Jan/2006:15:04:05 -0700"), "iso": at.Format(time.RFC3339),
			"msec": fmt.Sprint(at.Unix(), ".000"), "millis": at.UnixMilli(), "syslog": at.Format(time.Stamp),
			"forwarded": "192.0.2.1" + strings.Repeat(", 2001:db8::1", i%4), "tab": "\t", "cr": "\r", "space": " ",
			"day": at.In(localZone).Format(time.DateOnly), "clock": at.In(localZone).Format(time.TimeOnly),
			"slashed": at.In(localZone).Format("2006/01/02 15:04:05.000"), "newline": "\n", "colour": "\x1b[0;36m",
			"bom": map[bool]string{true: byteOrderMark}[i%5 == 0], "quote": "\x01",
		}
		line := layout
		for strings.Contains(line, "$") {
			line = os.Expand(line, func(name string) string { return fmt.Sprint(fields[name]) })
		}
		if parts := strings.Split(line, "\x01"); len(parts) == 3 {
			quoted, _ := json.Marshal(parts[1] + "\n")
			line = parts[0] + string(quoted) + parts[2]
		}
		log += line + "\n"
		if r.status < 400 && (r.method == "GET" || r.method == "HEAD") {
			sum, hit := want[r.host+r.target], map[string]uint64{"HIT": 1}[r.cache]
			for m, n := range []uint64{1, hit, 1 - hit, r.size, hit * r.size, (1 - hit) * r.size} {
				sum[m] += n
			}
			want[r.host+r.target], ends = sum, append(ends, at)
		}
	}
	return log, want, ends
}

func layouts(t *testing.T, name string) []string {
	text, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return line == "" || line[0] == '#' })
}

// countsTruly demands the true counts and times of a layout.
func countsTruly(t *testing.T, rules Rules, layout string) {
	t.Helper()
	log, want, ends := writeLog(layout)
	got := countAll(t, rules, strings.TrimSuffix(log, "\n"))
	if !maps.Equal(got.keys, want) || got.causes != nil || got.waits != nil || !got.bytesServed {
		t.Errorf("with %+v, %s\ngave %v %v %v", rules, layout, got.keys, slices.Compact(got.causes), got.waits)
	}
	var times []time.Time
	for r := range newParser(t, rules).Records([]byte(log)) {
		if r.Kind == Traffic {
			times = append(times, r.Ended)
		}
	}
	if !slices.EqualFunc(times, ends, time.Time.Equal) {
		t.Errorf("%s\ngave the times %.60v", layout, fmt.Sprint(times))
	}
}

func TestLayoutsThatAreRead(t *testing.T) {
	for _, layout := range layouts(t, "readable.txt") {
		for _, format := range Formats {
			countsTruly(t, Rules{Format: format}, layout)
		}
	}
}

var flagInAdvice = regexp.MustCompile(`(--log-format) '(.*?)'|(--fields) '?([^ ,']+)`)

// decideLast demands that a format is refused, and gives each open role to the last field that may have it.
func decideLast(t *testing.T, format string) string {
	if (Rules{Counters: Measures, LogFormats: []string{format}}).Check() == nil {
		t.Errorf("%s guesses a field", format)
	}
	for open, variable := range map[string]string{"$size_or_other": "$body_bytes_sent", "$cache_or_other": "$upstream_cache_status"} {
		format = strings.ReplaceAll(strings.Replace(format, open, "$other", max(0, strings.Count(format, open)-1)), open, variable)
	}
	return format
}

func TestLayoutsThatWaitCountOnceTheyAreDeclared(t *testing.T) {
	for _, line := range layouts(t, "declared.txt") {
		given, layout, _ := strings.Cut(line, " <- ")
		log, _, _ := writeLog(layout)
		waits := countAll(t, Rules{}, log).waits
		if !errors.Is(waits, ErrUnclear) {
			t.Errorf("%s does not wait", layout)
			continue
		}
		flag, value, _ := strings.Cut(given, " ")
		if m := flagInAdvice.FindStringSubmatch(waits.Error()); given == "paste" && m != nil {
			flag, value = m[1]+m[3], m[2]+m[4]
		} else if given == "decide" && m != nil {
			flag, value = m[1], decideLast(t, m[2])
		}
		if early := fmt.Sprintf("%.150s", waits); !strings.Contains(early, flag) && (given == "paste" || !strings.Contains(early, "--log-format")) {
			t.Errorf("%s\nhas the advice %q, with no early %s", layout, waits, flag)
		} else if flag == "--fields" {
			countsTruly(t, Rules{Fields: []string{value}}, layout)
		} else {
			countsTruly(t, Rules{LogFormats: []string{value}}, layout)
		}
	}
}

// The lines wait, or each counter is true, or the cause says what to change.
func TestLayoutsThatAreUnclearNameTheCause(t *testing.T) {
	for _, line := range layouts(t, "unclear.txt") {
		advice, layout, _ := strings.Cut(line, " <- ")
		log, want, _ := writeLog(layout)
		if waits := countAll(t, Rules{}, log).waits; waits != nil {
			if !strings.Contains(waits.Error(), advice) {
				t.Errorf("%s\nhas the advice %q", layout, waits)
			}
			continue
		}
		var marked []string
		for r := range newParser(t, Rules{}).Records([]byte(log)) {
			if r.Cause != nil && !strings.Contains(r.Cause.Error(), advice) {
				t.Errorf("%s\nhas the cause %q", layout, r.Cause)
				break
			}
			marked = append(marked, r.Unknown...)
			if r.Kind == Unreadable {
				marked = append(marked, Measures...)
			}
		}
		got := countAll(t, Rules{}, log).keys
		for _, key := range slices.Concat(slices.Collect(maps.Keys(got)), slices.Collect(maps.Keys(want))) {
			if slices.ContainsFunc(Measures, func(name string) bool {
				m := slices.Index(Measures, name)
				return got[key][m] > want[key][m] || got[key][m] < want[key][m] && !slices.Contains(marked, name)
			}) || marked == nil {
				t.Errorf("%s\ngave %s %v, want %v, with %v marked", layout, key, got[key], want[key], slices.Compact(slices.Sorted(slices.Values(marked))))
				break
			}
		}
	}
}

func TestMessagesAmongTheRequestsAreNoTraffic(t *testing.T) {
	for _, line := range []string{
		`2027/01/04 09:00:00 [error] 7#7: *1 open() "/www/a" failed, request: "GET /a HTTP/1.1", host: "shop"`,
		`2027/01/04 09:00:00 kid1| Logfile: opening log stdio:/var/log/squid/access.log`,
		`/docker-entrypoint.sh: Looking for shell scripts in /docker-entrypoint.d/`,
		`{"level":"info","ts":1799388000.1,"msg":"using config from /etc/caddy"}`,
		`{"level":"warn","msg":"aborting","request":{"method":"GET","host":"shop","uri":"/a"}}`,
		`{"level":"debug","logger":"http.handlers.reverse_proxy","msg":"roundtrip","request":{"uri":"/a"},"status":200}`,
		`level=warn msg="client has left" path=/a`,
		`-- Boot 0f3a --`, `#Version: 1.0`, "  ",
	} {
		expect(t, "", line+"\nJan  8 06:00:00 edge1 nginx[7]: "+line, nil, false)
	}
}

func TestSyslogsRepeatsCount(t *testing.T) {
	line := "Jan  8 06:00:00 edge1 nginx: message repeated 3 times: [ " + combined + " HIT]"
	expect(t, "", line, map[string]uint64{"/a.png?v=1": 3}, false)
	expect(t, "", "Jan  8 06:00:00 edge1 last message repeated 3 times", nil, true)
}
