package accesslog

import (
	"maps"
	"os"
	"strings"
	"testing"
)

// A stint is some requests that nginx logs in one format, in which % is the start of the combined one.
type stint struct {
	lines  int
	format string
	values []string // each variable's name, and then its value
}

func logOf(stints []stint) (log string) {
	start := strings.TrimSuffix(plainRequest, ` "-" "curl"`)
	for _, s := range stints {
		values := map[string]string{}
		for i := 0; i < len(s.values); i += 2 {
			values[s.values[i]] = s.values[i+1]
		}
		line := os.Expand(strings.Replace(s.format, "%", start, 1), func(name string) string { return values[name] })
		log += strings.Repeat(line+"\n", s.lines)
	}
	return log
}

// In each pair a harmless history leaves the very bytes of one that is misread. The first must
// count as it does, so only a declared layout can mend the second.
func TestLayoutsThatHaveHarmlessTwins(t *testing.T) {
	const stock = `% "-" "curl/8" `
	forwarded := func(n int, text string) stint {
		return stint{n, stock + `"$http_x_forwarded_for"`, []string{"http_x_forwarded_for", text}}
	}
	host := func(n int, format, text string) stint { return stint{n, format, []string{"host", text}} }
	unquoted := func(n int, text string) stint {
		return stint{n, stock + `$http_x_forwarded_for`, []string{"http_x_forwarded_for", text}}
	}
	const json = `{"path":"/a","status":200,"x":"`
	for name, c := range map[string]struct {
		harmless, misread []stint
		want              map[string]uint64
	}{
		"the host takes a header's place": {
			[]stint{forwarded(30, "-"), forwarded(21, "shop.example")},
			[]stint{forwarded(30, "-"), host(21, stock+`"$host"`, "shop.example")},
			map[string]uint64{"/a": 51},
		},
		"a visitor sends a dash for the host, among health checks": {
			[]stint{forwarded(30, "10.0.0.7"), forwarded(50, "shop.example"), forwarded(1, "-")},
			[]stint{host(30, stock+`"$host"`, "10.0.0.7"), host(50, stock+`"$host"`, "shop.example"), host(1, stock+`"$host"`, "-")},
			map[string]uint64{"/a": 81},
		},
		"a visitor writes a label into a header that is not quoted": {
			[]stint{unquoted(30, "-"), host(3, stock+"host=$host", "shop.example")},
			[]stint{unquoted(30, "-"), unquoted(3, "host=shop.example")},
			map[string]uint64{"/a": 30, "shop.example/a": 3},
		},
		"a query has a name that says nothing": {
			[]stint{{3, json + `$http_cookie"}`, []string{"http_cookie", "v=1"}}},
			[]stint{{3, json + `$args"}`, []string{"args", "v=1"}}},
			map[string]uint64{"/a": 3},
		},
		"a host has a name that says nothing, and is mostly an address": {
			[]stint{{30, json + `$http_x_real_ip"}`, []string{"http_x_real_ip", "10.0.0.7"}}, {1, json + `$http_x_real_ip"}`, []string{"http_x_real_ip", "shop.example"}}},
			[]stint{host(30, json+`$host"}`, "10.0.0.7"), host(1, json+`$host"}`, "shop.example")},
			map[string]uint64{"/a": 31},
		},
	} {
		log := logOf(c.harmless)
		if log != logOf(c.misread) {
			t.Errorf("%s: the logs differ", name)
		}
		if got := countAll(t, Rules{Counters: []string{"requests"}}, log); !maps.Equal(got.requests(), c.want) || got.waits != nil || got.causes != nil {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}
