package accesslog

import (
	"regexp"
	"strings"
	"time"
)

// Caddy's usual log is JSON, whose names are in names.go. Its console format has the time, the level,
// the logger and the message before that, with tabs between them.
var caddyConsole = regexp.MustCompile(`^(\d{4}/\d\d/\d\d [\d:.]+)\t(?:DEBUG|INFO|WARN|ERROR)\t((?:http|tls|pki|admin)\b[^\t]*)(?:\t[^\t]*\t(\{.*))?`)

// readCaddyConsole reads a line in the console format, or returns errUnfit.
func (p *Parser) readCaddyConsole(line string) error {
	if len(line) < 5 || line[4] != '/' {
		return errUnfit
	}
	m := caddyConsole.FindStringSubmatch(line)
	if m == nil {
		return errUnfit
	} else if !strings.HasPrefix(m[2], "http.log.access") {
		return errNoTraffic // the message of an error has its request and its status too
	}
	p.entry.ended, _ = time.Parse("2006/01/02 15:04:05", m[1]) // Caddy writes it in UTC
	return p.readJSON(m[3])
}
