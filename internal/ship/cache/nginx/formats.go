package nginx

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/internal/ship/cache"
)

// combinedFormat is built into nginx.
const combinedFormat = `$remote_addr - $remote_user [$time_local] "$request" $status $body_bytes_sent "$http_referer" "$http_user_agent"`

// rotatedSuffix is what logrotate adds to a name, as in access.log.2.gz and access.log-20270109.
var rotatedSuffix = regexp.MustCompile(`[.-]\d[\d-]*(?:\.(?:gz|bz2|xz|zst))?$`)

// Formats returns accesslog.Parser.NginxFormats for a log, or for a rotated file of it.
// A format that leaves the settings is kept, since nginx writes it until a reload.
func Formats(log string) func() []string {
	log, _ = filepath.Abs(log) // whoever opens it reports such a failure
	var known []string
	var read time.Time
	return func() []string {
		if time.Since(read) < 5*time.Second {
			return known
		}
		var all []string
		for _, n := range starts(cache.Machine{}) {
			all = append(all, n.formatsOf(log)...)
		}
		all, known, read = append(all, known...), nil, time.Now()
		for _, format := range all {
			if !slices.Contains(known, format) {
				known = append(known, format)
			}
		}
		return known
	}
}

func (n nginxStart) formatsOf(log string) (formats []string) {
	defined := map[string]string{"combined": combinedFormat}
	var used []string
	for rest := n.readable(); len(rest) > 0; rest = append(rest[1:], rest[0].Block...) {
		switch d := rest[0]; {
		case d.Directive == "log_format" && len(d.Args) > 2 && strings.HasPrefix(d.Args[1], "escape="):
			defined[d.Args[0]] = strings.Join(d.Args[2:], "")
		case d.Directive == "log_format" && len(d.Args) > 1:
			defined[d.Args[0]] = strings.Join(d.Args[1:], "")
		case d.Directive == "access_log" && len(d.Args) > 0 && (n.names(d.Args[0], log) || n.names(d.Args[0], rotatedSuffix.ReplaceAllString(log, ""))):
			used = append(used, append(d.Args, "combined")[1])
		}
	}
	for _, name := range used {
		if text := defined[name]; text != "" {
			formats = append(formats, nginxEscapes.Replace(text))
		}
	}
	return formats
}

var nginxEscapes = strings.NewReplacer(`\t`, "\t", `\"`, `"`, `\'`, `'`, `\\`, `\`)
