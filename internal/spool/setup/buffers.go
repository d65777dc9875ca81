package setup

import (
	"math"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	crossplane "github.com/nginxinc/nginx-go-crossplane"
)

// LogDelay returns how long nginx's settings let it hold back the lines of a log. A buffer that is
// written only when it is full gives the longest Duration.
func (m Machine) LogDelay(log string) (delay time.Duration) {
	log, _ = filepath.Abs(log) // the shipper has opened it
	i := slices.IndexFunc(watchedCaches, func(c watchedCache) bool { return c.name == "nginx" })
	for _, settings := range watchedCaches[i].candidates(nil) {
		top, _ := parseNginx(m.Root + settings) // settings out of sight show no buffer
		delay = max(delay, delayIn(top, resolved(log)))
	}
	return delay
}

func delayIn(block crossplane.Directives, log string) (longest time.Duration) {
	for _, d := range block {
		longest = max(longest, delayIn(d.Block, log))
		if d.Directive != "access_log" || len(d.Args) < 3 || resolved(d.Args[0]) != log {
			continue
		}
		var delay time.Duration
		for _, arg := range d.Args[2:] {
			if text, ok := strings.CutPrefix(arg, "flush="); ok {
				delay = nginxTime(text)
				break
			} else if strings.HasPrefix(arg, "buffer=") || strings.HasPrefix(arg, "gzip") {
				delay = math.MaxInt64
			}
		}
		longest = max(longest, delay)
	}
	return longest
}

var nginxTimePart = regexp.MustCompile(`(\d+)(ms|[smhdw])?`)

// nginxTime reads a time such as 500ms, 30 or 1h30m.
func nginxTime(text string) (total time.Duration) {
	units := map[string]time.Duration{
		"ms": time.Millisecond, "": time.Second, "s": time.Second, "m": time.Minute, "h": time.Hour, "d": 24 * time.Hour, "w": 7 * 24 * time.Hour,
	}
	for _, part := range nginxTimePart.FindAllStringSubmatch(text, -1) {
		n, _ := strconv.Atoi(part[1]) // nginx refuses one that is too large
		total += time.Duration(n) * units[part[2]]
	}
	return total
}
