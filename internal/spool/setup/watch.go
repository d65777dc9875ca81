package setup

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/spool"
)

// acceptedSuffix, after a spool's path, names the list of the bypasses that the last set-up reported.
const acceptedSuffix = ".accepted"

// unloggedSuffix names the list of what no log got when a keeper first read the settings, for a spool with no other list.
const unloggedSuffix = ".unlogged"

// A watchedCache is one whose settings can keep requests out of its spool.
type watchedCache struct {
	name string
	// settings is Debian's file, and conf the one that a set-up writes.
	settings, conf string
	// command matches that of a process which starts from another file.
	command *regexp.Regexp
	// loaded identifies what the running cache has from its last loads of some settings.
	loaded func(settings string) []string
	// read also reports whether the settings name the log at all.
	read func(settings, log string) (_ []Bypass, named bool, _ error)
}

var watchedCaches = []watchedCache{
	{"nginx", NginxSettings, nginx{}.conf(), nginxCommand, nginxWorkers,
		func(settings, log string) ([]Bypass, bool, error) {
			top, err := parseNginx(settings)
			return bypassesIn(top, log), namesLog(top, log), err
		}},
	{"squid", SquidSettings, squid{}.conf(), regexp.MustCompile(`\x00-f\x00?(/[^\x00]+)`), squidListeners,
		func(settings, log string) ([]Bypass, bool, error) {
			lines, err := parseSquid(settings, 0)
			return squidsBypasses(lines, log), slices.ContainsFunc(lines, func(l squidLine) bool { return l.logsTo(log) }), err
		}},
}

// entries returns the lines of a list, of which any one stands for the bypass.
func (b Bypass) entries() (entries []string) {
	kind := "serves"
	if b.Subrequests {
		kind = "subrequests"
	} else if b.Fetches {
		kind = "fetches"
	}
	for _, place := range b.places {
		entries = append(entries, place+kind+"\n")
	}
	return entries
}

var portInEntry = regexp.MustCompile(`port "[^"]*" `)

// takeFrom reports whether a list has the bypass. It takes that out, so that it excuses no namesake.
func (b Bypass) takeFrom(list *string) bool {
	before := *list
	for _, entry := range b.entries() {
		if !strings.Contains("\n"+*list, "\n"+entry) {
			entry = portInEntry.ReplaceAllString(entry, "") // an earlier list has none
		}
		*list = strings.Replace("\n"+*list, "\n"+entry, "\n", 1)[1:]
	}
	return *list != before
}

func listOf(bypasses []Bypass) string {
	var entries []string
	for _, b := range bypasses {
		entries = append(entries, b.entries()...)
	}
	return strings.Join(entries, "")
}

func accept(path string, bypasses []Bypass) error {
	return write(path+acceptedSuffix, listOf(bypasses))
}

// acceptedAt returns when the bypasses of a spool were last accepted, or zero.
func acceptedAt(path string) time.Time {
	for _, list := range []string{acceptedSuffix, unloggedSuffix} {
		if info, err := os.Stat(path + list); err == nil {
			return info.ModTime()
		}
	}
	return time.Time{}
}

// A Watch notices when a cache's settings come to let requests bypass a spool.
type Watch struct {
	Spool string
	// StandIn is for a shipper, whose keeper may be down. It needs a saved list of bypasses, and saves nothing.
	StandIn bool

	// settings are the files from which a cache starts that has been seen to name the spool.
	settings map[string][]string
	// unlogged is the list of that name, once it has been read or made.
	unlogged *string
	loads    loads
	began    time.Time
}

// HasSettings reports whether a look has found settings that name the spool.
func (w *Watch) HasSettings() bool { return len(w.settings) > 0 }

// noteUnlogged reads or makes the list of what the site has always kept out of its logs, such as a health check.
func (w *Watch) noteUnlogged(path string, bypasses []Bypass) error {
	saved, err := os.ReadFile(path + unloggedSuffix)
	list := string(saved)
	w.unlogged = &list
	if !errors.Is(err, os.ErrNotExist) {
		return err
	}
	isOtherLog := func(log string) bool { return log != "off" && log != os.DevNull && log != resolved(path) }
	list = listOf(slices.DeleteFunc(slices.Clone(bypasses), func(b Bypass) bool {
		return b.Fetches && (b.Subrequests || slices.ContainsFunc(b.instead, isOtherLog))
	}))
	if err := write(path+unloggedSuffix, list); !errors.Is(err, os.ErrPermission) {
		return err
	}
	return nil // a keeper need not own the folder, and then remembers the list while it runs
}

// Look returns the bypasses that nobody has accepted, and records a loss if there are any.
func (w *Watch) Look() (found []Bypass, failures error) {
	path, err := filepath.Abs(w.Spool)
	if err != nil {
		return nil, err
	}
	if w.StandIn {
		w.unlogged = nil
		if acceptedAt(path).IsZero() {
			return nil, nil
		}
	}
	if w.settings == nil {
		w.settings, w.began = map[string][]string{}, time.Now()
	}
	var present []string
	var unparsed bool
	for _, c := range watchedCaches {
		known := w.settings[c.name]
		for _, settings := range c.candidates(known) {
			loaded := c.loaded(settings)
			bypasses, named, err := c.read(settings, path)
			isKnown, isPackaged := slices.Contains(known, settings), settings == c.settings && path == (Machine{}).spool(c.name)
			switch {
			case named && !isKnown:
				w.settings[c.name] = append(w.settings[c.name], settings)
			case !named && !isKnown && !isPackaged:
				continue
			case !named && err == nil && (isKnown || exists(path+acceptedSuffix)):
				found = append(found, Bypass{File: settings})
			}
			if named && w.unlogged == nil && !exists(path+acceptedSuffix) {
				failures = errors.Join(failures, w.noteUnlogged(path, bypasses))
			}
			// A file that cannot be read may have gained a bypass. One that cannot be parsed has only if the cache loads it.
			for _, unread := range unreadIn(err) {
				switch {
				case !changedAt(unread.Path).After(cmp.Or(acceptedAt(path), w.began)):
				case errors.Is(unread, os.ErrPermission):
					found = append(found, Bypass{File: unread.Path, Unread: true})
				default:
					unparsed = true
				}
			}
			present, failures = append(present, loaded...), errors.Join(failures, err)
			found = append(found, slices.DeleteFunc(bypasses, w.acceptedFor(path, c.conf))...)
		}
	}
	if !w.StandIn && w.loads.stillBypass(path, present, len(found) > 0 || unparsed) && len(found) == 0 {
		found = []Bypass{{}}
	}
	if len(found) > 0 {
		failures = errors.Join(failures, spool.RecordLoss(path, spool.Bypassed))
	}
	return found, failures
}

// candidates returns Debian's settings, those that are known, and those of each process in sight.
func (c watchedCache) candidates(known []string) []string {
	files := append([]string{c.settings}, known...)
	for _, process := range processesOf(c.name) {
		command, _ := os.ReadFile(process + "/cmdline") // it may have ended
		if match := c.command.FindSubmatch(command); match != nil {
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
// hand or by an earlier release has no list. That excuses the blocks which at the first look fetched
// nothing or had no log, and those whose file has not changed since a set-up reported them and wrote conf.
func (w *Watch) acceptedFor(path, conf string) func(Bypass) bool {
	saved, err := os.ReadFile(path + acceptedSuffix)
	list := string(saved)
	if err == nil {
		return func(b Bypass) bool { return !b.Twice && b.takeFrom(&list) }
	} else if w.unlogged != nil {
		list = *w.unlogged
	}
	ours, absent := os.Stat(conf)
	return func(b Bypass) bool {
		theirs, err := os.Stat(b.File)
		return !b.Twice && (b.takeFrom(&list) || absent == nil && err == nil && theirs.ModTime().Before(ours.ModTime()))
	}
}
