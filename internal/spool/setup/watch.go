package setup

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/spool"
)

// A watchedCache is one whose settings can keep requests out of its spool.
type watchedCache struct {
	name string
	// settings is Debian's file, and conf the one that a set-up writes.
	settings, conf string
	// command matches that of a process which starts from another file.
	command *regexp.Regexp
	// loaded identifies what the running cache has from its last loads of some settings.
	loaded func(settings string) []string
	// read returns what it could read of some settings, even beside an error.
	read func(settings, log string) (reading, error)
}

// A reading is what some settings say of a log.
type reading struct {
	bypasses []Bypass
	// named says that they name the log at all.
	named bool
	// sources are the files that were tried, even if empty or unreadable, and the globs that were followed.
	sources []string
	// counts reports whether the log gets the requests of an entry of a list, if no bypass has it.
	counts func(entry string) bool
	inner  innerBlocks
}

var watchedCaches = []watchedCache{
	{"nginx", NginxSettings, nginx{}.conf(), nginxCommand, nginxWorkers,
		func(settings, log string) (reading, error) {
			top, sources, err := readNginx(settings)
			bypasses, counted, inner := sortBlocks(top, log)
			counts := func(entry string) bool {
				itself, writes := counted[entry[:strings.LastIndexByte(entry, ' ')+1]]
				return itself || writes && err == nil // an unread file may give the block another log
			}
			return reading{bypasses, namesLog(top, log), sources, counts, inner}, err
		}},
	{"squid", SquidSettings, squid{}.conf(), squidCommand, squidListeners,
		func(settings, log string) (reading, error) {
			var sources []string
			lines, err := readSquid(settings, 0, &sources)
			named := slices.ContainsFunc(lines, func(l squidLine) bool { return l.logsTo(log) })
			return reading{squidsBypasses(lines, log), named, sources, func(string) bool { return err == nil }, innerBlocks{}}, err
		}},
}

// A Watch notices when a cache's settings come to let requests bypass a spool.
type Watch struct {
	Spool string
	// StandIn is for a shipper, whose keeper may be down. It accepts nothing itself, and until the
	// spool has a list of bypasses it finds only settings that stop naming the spool.
	StandIn bool

	// settings are the files from which a cache starts that has been seen to name the spool.
	settings map[string][]string
	// unlogged is the list of that name, or "" until it has been read or made. Its first line is when it was made.
	unlogged string
	// cleared and mended are the notes of those names.
	cleared, mended string
	loads           loads
	began           time.Time
	hold            spool.Hold
}

// HasSettings reports whether a look has found settings that name the spool.
func (w *Watch) HasSettings() bool { return len(w.settings) > 0 }

// Look returns the bypasses that nobody has accepted, and records a loss if there are any.
func (w *Watch) Look() ([]Bypass, error) {
	path, err := filepath.Abs(w.Spool)
	if err != nil {
		return nil, err
	}
	w.began = cmp.Or(w.began, time.Now())
	if !w.StandIn {
		w.hold.Renew(path)
	}
	err = w.findSettings(path)
	present := w.loaded()
	mended := w.mendedIn(path)
	v := w.judge(path)
	if !w.StandIn && v.mended != "" {
		w.mended = mended + v.mended
		err = errors.Join(err, mendedNote.save(path, w.mended))
	}
	why := w.cutOff(path) // Squid does not try its spool again before its next load
	if !w.StandIn && w.loads.stillBypass(path, present, len(v.found) > 0 || v.unparsed || why != "") && len(v.found) == 0 && why == "" {
		v.found = []Bypass{{}}
	}
	if len(v.found) > 0 {
		err = errors.Join(err, w.recordLoss(path, spool.Bypassed))
	} else if !w.StandIn && !v.unparsed {
		w.cleared = versionsOf(v.files...)
		err = errors.Join(err, clearedNote.save(path, w.cleared))
	}
	if why != "" {
		err = errors.Join(err, errors.New(why), w.recordLoss(path, spool.CutOff))
	}
	return v.found, errors.Join(err, v.failures)
}

// recordLoss also reaches a spool that has been closed to the keeper, but only while a load is suspect.
// The cache has the spool open from any other, and such a keeper cannot read what was accepted.
func (w *Watch) recordLoss(path string, cause spool.Cause) error {
	err := spool.RecordLoss(path, cause)
	if errors.Is(err, os.ErrPermission) && len(w.loads.suspects) > 0 {
		return errors.Join(err, w.hold.RecordLoss(cause))
	}
	return err
}

// Glance is for the time between two looks, in which a bypass may be loaded and taken out again. It
// reads only the known files unless they have a bypass, and records a loss only if a load is suspect.
func (w *Watch) Glance() error {
	path, err := filepath.Abs(w.Spool)
	if err != nil || w.StandIn {
		return err
	}
	// Workers are slow to list, but show when they began. Sockets do not.
	now, sockets := ticksSinceBoot(), []string{}
	for _, settings := range w.settings["squid"] {
		sockets = append(sockets, squidListeners(settings)...)
	}
	cause := spool.Bypassed
	if !slices.Equal(sockets, w.loads.cleanSockets) && w.cutOff(path) != "" {
		cause = spool.CutOff
	} else if v := w.judge(path); len(v.found) == 0 {
		if !v.unparsed {
			w.loads.cleanAt, w.loads.cleanSockets = now, sockets
		}
		return nil
	}
	before, present := w.loads.suspects, w.loaded()
	if w.loads.stillBypass(path, present, w.cutOff(path) != "" || len(w.judge(path).found) > 0) && !slices.Equal(before, w.loads.suspects) {
		return w.recordLoss(path, cause)
	}
	return nil
}

// findSettings adds to the known settings those in the spool's note, and any in sight that name it.
func (w *Watch) findSettings(path string) error {
	noted, all := settingsNote.of(path), map[string][]string{}
	var text string
	var failure error
	for _, c := range watchedCaches {
		var inNote []string
		for line := range strings.SplitSeq(noted, "\n") {
			if settings, ok := strings.CutPrefix(line, c.name+" "); ok {
				inNote = append(inNote, settings)
			}
		}
		known := slices.Concat(w.settings[c.name], inNote)
		for _, settings := range c.candidates(known) {
			isSetUp := settings == c.settings && path == (Machine{}).spool(c.name) && (exists(path+acceptedSuffix) || exists(c.conf))
			if isSetUp || slices.Contains(known, settings) || c.names(settings, path) {
				all[c.name] = append(all[c.name], settings)
			}
		}
		// A cache that has moved to other settings leaves these behind.
		for _, settings := range slices.Clone(all[c.name]) {
			others := slices.DeleteFunc(slices.Clone(all[c.name]), func(s string) bool { return s == settings })
			succeeds := func(s string) bool {
				wasLeft := slices.Contains(inNote, s) && !slices.Contains(inNote, settings) && w.keeperIsAwake(path)
				return c.names(s, path) && (wasLeft || !c.names(settings, path) || slices.Contains(c.running(), s))
			}
			if slices.ContainsFunc(others, succeeds) && !slices.Contains(c.running(), settings) {
				all[c.name], failure = others, errors.Join(failure, w.noteAwake(path))
			} else {
				text += c.name + " " + settings + "\n"
			}
		}
		if slices.ContainsFunc(all[c.name], func(s string) bool { return !slices.Contains(w.settings[c.name], s) }) {
			w.loads.cleanAt, w.loads.cleanSockets = 0, nil // no glance has read that file
		}
	}
	w.settings = all
	if text == noted {
		return failure
	}
	return errors.Join(failure, settingsNote.save(path, text))
}

// keeperIsAwake reports whether the keeper would notice the cache's return to settings that it has left.
// A packaged shipper sees no processes, so without the keeper it must judge those settings again.
func (w *Watch) keeperIsAwake(path string) bool {
	at, _ := time.Parse(time.RFC3339, leftNote.of(path)) // no note is one of long ago
	return !w.StandIn || min(time.Since(at).Abs(), time.Since(w.began)) < 2*keepersTurn
}

func (w *Watch) noteAwake(path string) error {
	if w.StandIn {
		return nil
	}
	return leftNote.save(path, time.Now().UTC().Format(time.RFC3339))
}

func (c watchedCache) names(settings, log string) bool {
	r, _ := c.read(settings, log) // judge reports the failures of the spool's own
	return r.named
}

func (w *Watch) loaded() (present []string) {
	for _, c := range watchedCaches {
		for _, settings := range w.settings[c.name] {
			present = append(present, c.loaded(settings)...)
		}
	}
	return present
}

// A verdict is what the files of the known settings say now.
type verdict struct {
	found []Bypass
	// unparsed says that one has changed and cannot be parsed. That is a bypass only if the cache loads it.
	unparsed bool
	files    []string
	failures error
	// mended has the entries of accepted bypasses whose requests now reach the spool, and of counted inner blocks.
	mended string
}

// keepersTurn is how long a shipper leaves a changed file that it may not read to the keeper, which may.
const keepersTurn = 15 * time.Second

func (w *Watch) judge(path string) (v verdict) {
	for _, c := range watchedCaches {
		for _, settings := range w.settings[c.name] {
			r, err := c.read(settings, path)
			v.files, v.failures = append(v.files, r.sources...), errors.Join(v.failures, err)
			if !r.named && err == nil {
				v.found = append(v.found, Bypass{File: settings})
			}
			if w.StandIn && acceptedAt(path).IsZero() {
				continue
			} else if r.named && !exists(path+acceptedSuffix) {
				v.failures = errors.Join(v.failures, w.noteUnlogged(path, c.conf, r.bypasses))
			}
			unseen := unreadIn(err)
			if !w.StandIn { // the keeper may see more than a shipper
				unseen = unreadBehind(path, r, err)
			}
			for _, unread := range unseen {
				v.files = append(v.files, unread.Path)
				switch changed := changedAt(unread.Path); {
				case errors.Is(unread, os.ErrPermission) && isHidden(unread.Path):
					if !w.StandIn { // a packaged shipper sees no home folder
						v.found = append(v.found, Bypass{File: unread.Path, Unread: true})
					}
				case !changed.After(cmp.Or(acceptedAt(path), w.began)):
				case strings.Contains(cmp.Or(w.cleared, clearedNote.of(path)), versionsOf(unread.Path)):
				case !errors.Is(unread, os.ErrPermission):
					v.unparsed = true
				case !w.StandIn || time.Since(changed).Abs() > keepersTurn:
					v.found = append(v.found, Bypass{File: unread.Path, Unread: true})
				}
			}
			found, unused := w.unaccepted(path, r.bypasses)
			v.found = append(v.found, found...)
			if !r.named || v.unparsed || len(w.settings[c.name]) > 1 {
				continue
			}
			lost, counted := r.inner.since(w.mendedIn(path))
			v.found, v.mended = append(v.found, lost...), v.mended+counted
			for entry := range strings.Lines(unused) {
				if r.counts(entry) {
					v.mended += entry
				}
			}
		}
	}
	return v
}

// versionsOf returns a line for each file, which changes with its text but not with its owner or mode.
func versionsOf(files ...string) (lines string) {
	slices.Sort(files)
	for _, file := range slices.Compact(files) {
		var version []byte
		if info, err := os.Stat(file); err == nil {
			version = fmt.Appendln(nil, resolved(file), info.Size(), info.ModTime().UnixNano())
		}
		lines += fmt.Sprintf("%08x\n", crc32.ChecksumIEEE(version))
	}
	return lines
}

// candidates returns Debian's settings, those that are known, and those of each process in sight.
func (c watchedCache) candidates(known []string) []string {
	files := slices.Concat([]string{c.settings}, known, c.running())
	slices.Sort(files)
	return slices.Compact(files)
}

// running returns the settings of each process in sight. One that names none may have Debian's.
func (c watchedCache) running() (files []string) {
	for _, process := range processesOf(c.name) {
		command, _ := os.ReadFile(process + "/cmdline") // it may have ended
		if title, ok := strings.CutPrefix(string(command), "nginx: "); ok && !strings.HasPrefix(title, "master") {
			continue // it has its master's
		}
		settings := c.settings
		if match := c.command.FindSubmatch(command); match != nil {
			settings = string(match[1])
		}
		files = append(files, settings)
	}
	return files
}

func namesLog(block crossplane.Directives, log string) bool {
	return slices.ContainsFunc(block, func(d *crossplane.Directive) bool {
		return d.Directive == "access_log" && len(d.Args) > 0 && filepath.Clean(d.Args[0]) == log || namesLog(d.Block, log)
	})
}
