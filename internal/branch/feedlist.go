package branch

// How the feeds are saved. The store keeps their list, so that the branch misses one that does not come back
// after a reboot or a restore. Where there is no sound list, each shipper that may have had a feed is presumed to.

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

const (
	// feedsFile names the list in the store, and a copy, which is read only if the store has none.
	// A line has a feed's name and, if it gave one, a tab and its sender. That of a log's feed
	// then has ofLog, and that of one that waits for a flag then has waitsMark.
	// If it has doubted lines, it ends in doubtedMark and their Unix time.
	feedsFile   = "feeds"
	ofLog       = "\t\tlog"
	waitsMark   = "\t\twaits"
	doubtedMark = "\t\tdoubted="
	// heardFile says when each was last heard, so that a restart of the branch gives a dead one no more time.
	// It is not synced: a feed for which it is old or damaged counts as silent until its next report.
	heardFile = "feeds-heard"
)

// A savedFeed is a feed in heardFile.
type savedFeed struct {
	Heard, CaughtUp time.Time
	Problem         string
	Passed          int64
}

// openFeeds must follow keepNote. The folder waited for the producers in awaited before that.
func openFeeds(dir string, st *store.Store, awaited []string, now func() time.Time, clock func() uptime.Reading) (*feeds, error) {
	if clock == nil {
		clock = uptime.Now
	}
	f := &feeds{dir: dir, store: st, now: now, uptime: clock, byID: map[feedID]feed{}, presumed: map[string]bool{}}
	list, kept := st.Kept(feedsFile)
	f.listed = kept
	if !kept {
		text, err := os.ReadFile(filepath.Join(dir, feedsFile))
		if err == nil {
			list, f.listed, f.changes = string(text), true, 1
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	if !f.read(list, readHeard(dir, kept)) && !kept {
		snap := st.Pin()
		f.listed, awaited = false, slices.AppendSeq(awaited, maps.Keys(snap.Progress(0)))
		snap.Close()
	}
	for _, other := range st.KeptBeside(feedsFile) {
		if other == manifest.UnknownText {
			text, err := os.ReadFile(filepath.Join(dir, feedsFile))
			other, f.listed = string(text), err == nil
		}
		f.changes++
		f.read(f.withNewNames(other), nil)
	}
	f.addPresumed(awaited)
	if f.changes > 0 {
		f.saveSoon()
	}
	return f, nil
}

// withNewNames returns the lines of a list whose names no feed has.
func (f *feeds) withNewNames(list string) string {
	return strings.Join(slices.DeleteFunc(slices.Collect(strings.Lines(list)), func(line string) bool {
		name, _, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		return len(f.named(name)) > 0
	}), "")
}

// read adds the feeds of a list, and reports whether it has only sound lines, and one for each feed that was heard.
func (f *feeds) read(list string, heard map[string]savedFeed) (sound bool) {
	sound = true
	for line := range strings.Lines(list) {
		var id feedID
		line, since, isDoubted := strings.Cut(strings.TrimSuffix(line, "\n"), doubtedMark)
		line, waits := strings.CutSuffix(line, waitsMark)
		line, log := strings.CutSuffix(line, ofLog)
		id.name, id.sender, _ = strings.Cut(line, "\t")
		if checkFeedName(id.name) != nil || len(f.byID) == client.MaxFeeds {
			sound = false
			continue
		}
		was, wasHeard := heard[id.String()]
		one := feed{heard: f.uptimeAt(was.Heard), caughtUp: f.uptimeAt(was.CaughtUp), problem: was.Problem, log: log, passed: was.Passed, waits: waits}
		if isDoubted {
			unix, _ := strconv.ParseInt(since, 10, 64) // a damaged time stands for the earliest
			one.doubted = max(unix, 1)
		}
		if !wasHeard {
			one.restored = max(f.store.LastLineOf(id.name)-window.Grace, 1)
		}
		f.byID[id] = one
		delete(heard, id.String())
	}
	return sound && len(heard) == 0
}

// withSum adds a line with the CRC-32 of a text.
func withSum(text []byte) []byte {
	return fmt.Appendf(nil, "%s\n%s\n", text, sumOf(text))
}

// readHeard returns nothing if heardFile is damaged. It has no checksum from before the store kept the list.
func readHeard(dir string, sealed bool) (heard map[string]savedFeed) {
	raw, err := os.ReadFile(filepath.Join(dir, heardFile))
	text, _, _ := bytes.Cut(raw, []byte("\n"))
	if err != nil || sealed && !bytes.Equal(raw, withSum(text)) || json.Unmarshal(text, &heard) != nil {
		return nil
	}
	return heard
}

// presume expects a log's feed for each shipper that the list may lack, among the producers that the store waits for.
func (f *feeds) presume() {
	if f.addPresumed(nil) {
		f.pass(f.store)
		f.saveSoon()
	}
}

// unpresume expects no feed of a shipper that says it stops at the end of its log, unless one has reported.
// A whole store that has no list then gets one, or a restore would presume that feed.
func (f *feeds) unpresume(name string) {
	_, kept := f.store.Kept(feedsFile)
	needsList := !kept && !f.store.Health().Behind
	f.mu.Lock()
	if needsList {
		f.changes++
	}
	id := feedID{name: name}
	was := f.presumed[name] && f.byID[id].log && f.byID[id].passed == 0
	if was {
		delete(f.byID, id)
		f.changes++
	} else if len(f.named(name)) == 0 && len(f.presumed) < client.MaxFeeds {
		f.presumed[name] = false
	}
	f.mu.Unlock()
	if was || needsList {
		f.pass(f.store)
		f.saveSoon()
	}
}

// logsOf returns the names of the logs that some producers may ship. An import is left out, since it is a feed until it ends.
func logsOf(producers []string) (logs []string) {
	for _, producer := range producers {
		if name, _ := client.ShipperOf(producer); repair.Replayable(producer) && !importName.MatchString(producer) {
			logs = append(logs, cmp.Or(name, producer))
		}
	}
	return logs
}

func (f *feeds) saveSoon() {
	f.scribe.write(func() { _ = f.save() }) // the next report tries again
}

func (f *feeds) addPresumed(producers []string) (added bool) {
	health := f.store.Health()
	awaited := slices.AppendSeq(slices.Concat(producers, health.Unheard), maps.Keys(health.Owed))
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, producer := range awaited {
		name, ok := client.ShipperOf(producer)
		if _, dealt := f.presumed[name]; !ok || dealt || !slices.Contains(awaited, name) || checkFeedName(name) != nil {
			continue
		}
		// A list lacks only a shipper that began after it, in a loss that the note does not account for.
		if f.listed && (health.Owed[name] == 0 || !slices.Contains(health.Unheard, producer)) {
			continue
		}
		f.presumed[name] = len(f.named(name)) == 0 && len(f.byID) < client.MaxFeeds
		if f.presumed[name] {
			now := f.uptime().Elapsed
			f.byID[feedID{name: name}] = feed{heard: now, caughtUp: now, log: true}
			f.changes++
			added = true
		}
	}
	return added
}

// save writes the times, and the names if they have changed.
func (f *feeds) save() error {
	f.saving.Lock()
	defer f.saving.Unlock()
	f.mu.Lock()
	var names strings.Builder
	saved, boot := map[string]savedFeed{}, f.now().Add(-f.uptime().Elapsed)
	for _, id := range f.ids() {
		one := f.byID[id]
		if one.restored == 0 {
			saved[id.String()] = savedFeed{boot.Add(one.heard), boot.Add(one.caughtUp), one.problem, one.passed}
		}
		names.WriteString(id.String())
		if one.log {
			names.WriteString(ofLog)
		}
		if one.waits {
			names.WriteString(waitsMark)
		}
		if one.doubted != 0 {
			names.WriteString(doubtedMark + strconv.FormatInt(one.doubted, 10))
		}
		names.WriteByte('\n')
	}
	changes := f.changes
	f.mu.Unlock()
	if raw, err := json.Marshal(saved); err == nil {
		_ = os.WriteFile(filepath.Join(f.dir, heardFile), withSum(raw), 0o600) // see heardFile
	}
	if changes == f.savedChanges {
		return nil
	}
	err := f.store.Keep(feedsFile, names.String())
	if err == nil {
		err = replaceSummed(filepath.Join(f.dir, feedsFile), []byte(names.String()))
	}
	if err != nil {
		return httpapi.Laterf(http.StatusServiceUnavailable, "the branch cannot save its list of feeds: %v", err)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.savedChanges = changes
	return nil
}
