package setup

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/spool"
)

// acceptedSuffix, after a spool's path, names the list of the bypasses that the last set-up reported.
const acceptedSuffix = ".accepted"

var ownSettings = regexp.MustCompile(`^nginx: master process .* -c ?(/[^\s\x00]+)`)

func (b Bypass) entry() string {
	if b.Fetches {
		return b.place + "fetches"
	}
	return b.place + "serves"
}

func accept(path string, bypasses []Bypass) error {
	var list strings.Builder
	for _, b := range bypasses {
		list.WriteString(b.entry() + "\n")
	}
	return write(path+acceptedSuffix, list.String())
}

// A Watch notices when nginx's settings come to let requests bypass a spool.
type Watch struct {
	Spool string

	// settings are the files from which an nginx starts that has been seen to name the spool.
	settings []string
}

// Look returns the bypasses that nobody has accepted, and records a loss if there are any.
func (w *Watch) Look() (found []Bypass, failures error) {
	path, err := filepath.Abs(w.Spool)
	if err != nil {
		return nil, err
	}
	for _, settings := range w.candidates() {
		top, err := parseNginx(settings)
		if slices.Contains(w.settings, settings) || settings == NginxSettings && path == (Machine{}).spool("nginx") {
			failures = errors.Join(failures, err)
		} else if namesLog(top, path) {
			w.settings = append(w.settings, settings)
		} else {
			continue
		}
		found = append(found, slices.DeleteFunc(bypassesIn(top, path), acceptedFor(path))...)
	}
	if len(found) > 0 {
		failures = errors.Join(failures, spool.RecordLoss(path, spool.Bypassed))
	}
	return found, failures
}

// candidates returns Debian's settings, those that are known, and those of each nginx in sight.
func (w *Watch) candidates() []string {
	files := append([]string{NginxSettings}, w.settings...)
	for _, process := range nginxProcesses() {
		command, _ := os.ReadFile(process + "/cmdline") // it may have ended
		if match := ownSettings.FindSubmatch(command); match != nil {
			files = append(files, string(match[1]))
		}
	}
	slices.Sort(files)
	return slices.Compact(files)
}

func namesLog(block crossplane.Directives, log string) bool {
	return slices.ContainsFunc(block, func(d *crossplane.Directive) bool {
		return d.Directive == "access_log" && len(d.Args) > 0 && filepath.Clean(d.Args[0]) == log || namesLog(d.Block, log)
	})
}

// acceptedFor returns the test of whether a bypass of a spool is accepted. A spool that was made by
// hand or by an earlier release has no list. That excuses the blocks which fetch nothing, and those
// whose file has not changed since a set-up reported them.
func acceptedFor(path string) func(Bypass) bool {
	if list, err := os.ReadFile(path + acceptedSuffix); err == nil {
		entries := strings.Split(string(list), "\n")
		return func(b Bypass) bool { return slices.Contains(entries, b.entry()) }
	}
	ours, absent := os.Stat(nginx{}.conf())
	return func(b Bypass) bool {
		theirs, err := os.Stat(b.File)
		return !b.Fetches || absent == nil && err == nil && theirs.ModTime().Before(ours.ModTime())
	}
}
