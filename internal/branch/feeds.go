package branch

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/store"
	"github.com/fernway/treetop/internal/uptime"
	"github.com/fernway/treetop/internal/window"
	"github.com/fernway/treetop/internal/wire"
)

const (
	// feedsFile has a line for each feed, so that the branch misses one that does not come back after a reboot.
	// The line has the feed's name and, if it gave one, a tab and its sender. That of a log's feed ends in ofLog.
	feedsFile = "feeds"
	ofLog     = "\t\tlog"
	// heardFile says when each was last heard, so that a restart of the branch gives a dead one no more time.
	// It is not synced: a feed for which it is old or damaged counts as silent until its next report.
	heardFile = "feeds-heard"
)

// feeds records when each of the branch's feeds last reported and was last caught up. See client.Feed.
// Its times are uptimes, so setting the clock raises no warning while the branch runs.
type feeds struct {
	dir    string
	now    func() time.Time
	uptime func() uptime.Reading
	// toldOfGap means that coordinators know of a gap that is not accepted, so another is no news.
	toldOfGap atomic.Bool

	mu      sync.Mutex
	byID    map[feedID]feed
	unsaved bool // feedsFile does not have the keys of byID
	// presumed has the names that presume has dealt with. It is nil if the folder had a feedsFile.
	presumed map[string]bool
}

// A feedID tells apart two programs that report under one name, so that neither vouches for the other.
type feedID struct{ name, sender string }

func (id feedID) String() string { return strings.TrimSuffix(id.name+"\t"+id.sender, "\t") }

type feed struct {
	heard, caughtUp time.Duration
	problem         string
	// If it ships a log, it has sent every line from before passed, which is in Unix seconds by the store's time.
	log    bool
	passed int64
}

// A savedFeed is a feed in heardFile.
type savedFeed struct {
	Heard, CaughtUp time.Time
	Problem         string
	Passed          int64
}

func openFeeds(dir string, now func() time.Time, clock func() uptime.Reading) (*feeds, error) {
	if clock == nil {
		clock = uptime.Now
	}
	f := &feeds{dir: dir, now: now, uptime: clock, byID: map[feedID]feed{}}
	text, err := os.ReadFile(filepath.Join(dir, feedsFile))
	if errors.Is(err, fs.ErrNotExist) {
		f.presumed = map[string]bool{}
	} else if err != nil {
		return nil, err
	}
	var saved map[string]savedFeed
	if raw, err := os.ReadFile(filepath.Join(dir, heardFile)); err != nil || json.Unmarshal(raw, &saved) != nil {
		saved = nil
	}
	for line := range strings.Lines(string(text)) {
		// A damaged line is no reason to stop counting. Its feed will report again.
		var id feedID
		line, log := strings.CutSuffix(strings.TrimSuffix(line, "\n"), ofLog)
		id.name, id.sender, _ = strings.Cut(line, "\t")
		if checkFeedName(id.name) == nil && len(f.byID) < client.MaxFeeds {
			was := saved[id.String()]
			f.byID[id] = feed{f.uptimeAt(was.Heard), f.uptimeAt(was.CaughtUp), was.Problem, log, was.Passed}
		}
	}
	return f, nil
}

// uptimeAt converts a time in the past. Any other, or none, gives one that is just long enough ago for a warning.
func (f *feeds) uptimeAt(t time.Time) time.Duration {
	age := f.now().Sub(t)
	if t.IsZero() || age < 0 {
		age = client.FeedPatience
	}
	return f.uptime().Elapsed - age
}

// presume expects a feed for each shipper that a restored or emptied folder waits for, since no backup has the feedsFile.
func (f *feeds) presume(st *store.Store) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.presumed == nil {
		return
	}
	health := st.Health()
	awaited := slices.AppendSeq(slices.Clone(health.Unheard), maps.Keys(health.Owed))
	for _, producer := range awaited {
		name, ok := client.ShipperOf(producer)
		if !ok || f.presumed[name] || !slices.Contains(awaited, name) || checkFeedName(name) != nil {
			continue
		}
		f.presumed[name] = true
		if len(f.named(name)) == 0 && len(f.byID) < client.MaxFeeds {
			now := f.uptime().Elapsed
			f.byID[feedID{name: name}], f.unsaved = feed{heard: now, caughtUp: now}, true
			_ = f.save() // the next report tries again
		}
	}
}

// named returns the feeds of a name. The caller holds mu.
func (f *feeds) named(name string) []feedID {
	return slices.DeleteFunc(f.ids(), func(id feedID) bool { return id.name != name })
}

func (f *feeds) ids() []feedID {
	return slices.SortedFunc(maps.Keys(f.byID), func(a, b feedID) int { return strings.Compare(a.String(), b.String()) })
}

func checkFeedName(name string) error {
	if len(name) > client.MaxFeedText {
		return fmt.Errorf("a feed's name must be at most %d bytes", client.MaxFeedText)
	}
	return store.CheckProducer(name)
}

// A feedReport is what a feed said at a time, which is the store's.
type feedReport struct {
	at            time.Time
	log, caughtUp bool
	problem       string
	// ago is how long before then it had caught up. A report can wait out a pause of either program.
	ago time.Duration
}

func (f *feeds) report(id feedID, r feedReport) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	was, known := f.byID[id]
	f.unsaved = f.unsaved || !known || was.log != r.log
	if unnamed := (feedID{name: id.name}); !known {
		// The first sender of a name takes the place of a feed that gave none.
		was, known = f.byID[unnamed]
		delete(f.byID, unnamed)
	}
	if !known && len(f.byID) == client.MaxFeeds {
		return httpapi.Problemf(http.StatusInsufficientStorage, "the branch has %d feeds, and can take no more: use 'treetop retire-feed' on those that are gone", client.MaxFeeds)
	}
	now := f.uptime().Elapsed
	if !known {
		was.caughtUp = now
	}
	if r.caughtUp {
		if was.passed > r.at.Unix() { // the store's time has been put back
			was.passed = 0
		}
		was.passed, was.caughtUp = max(was.passed, r.at.Add(-r.ago).Unix()), max(was.caughtUp, now-r.ago)
	}
	f.byID[id] = feed{now, was.caughtUp, r.problem, r.log, was.passed}
	return f.save()
}

// pass tells a store how far all the logs have been shipped. Call it whenever a feed has changed.
func (f *feeds) pass(st *store.Store) {
	now := st.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	var passed *int64
	for id, one := range f.byID {
		// A shipper that awaits its upgrade never said that it has a log, and its lines are still to come.
		if !one.log && shippersSender.MatchString(id.sender) {
			one.log, one.passed = true, now.Add(one.caughtUp-f.uptime().Elapsed).Unix()
		}
		if one.log && (passed == nil || one.passed < *passed) {
			passed = &one.passed
		}
	}
	st.PassLogs(passed)
}

var shippersSender = regexp.MustCompile(`^[0-9a-f]{8}$`)

func (f *feeds) retire(name string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.named(name)) == 0 && !f.unsaved {
		var names []string
		for _, id := range f.ids() {
			names = append(names, id.name)
		}
		return httpapi.Problemf(http.StatusNotFound, "the branch has no feed named %q, only %q", name, slices.Compact(names))
	}
	maps.DeleteFunc(f.byID, func(id feedID, _ feed) bool { return id.name == name })
	f.unsaved = true
	return f.save()
}

// save writes the times, and the names if they have changed. The caller holds mu.
func (f *feeds) save() error {
	var names strings.Builder
	saved, boot := map[string]savedFeed{}, f.now().Add(-f.uptime().Elapsed)
	for _, id := range f.ids() {
		one := f.byID[id]
		saved[id.String()] = savedFeed{boot.Add(one.heard), boot.Add(one.caughtUp), one.problem, one.passed}
		names.WriteString(id.String())
		if one.log {
			names.WriteString(ofLog)
		}
		names.WriteByte('\n')
	}
	if raw, err := json.Marshal(saved); err == nil {
		_ = os.WriteFile(filepath.Join(f.dir, heardFile), raw, 0o600) // see heardFile
	}
	if !f.unsaved {
		return nil
	}
	if err := replaceFile(filepath.Join(f.dir, feedsFile), names.String()); err != nil {
		return httpapi.Laterf(http.StatusServiceUnavailable, "the branch cannot save its list of feeds: %v", err)
	}
	f.unsaved = false
	return nil
}

// list returns the feeds as they stand, in order of name.
func (f *feeds) list() (list []client.Feed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.uptime().Elapsed
	seconds := func(since time.Duration) uint32 { return uint32(max(0, now-since) / time.Second) }
	for _, id := range f.ids() {
		one := f.byID[id]
		if one.log && one.passed == 0 { // it has never caught up with this folder, so it may be behind by any time
			one.caughtUp = min(one.caughtUp, now-client.FeedPatience)
		}
		list = append(list, client.Feed{Name: id.name, SilentSeconds: seconds(one.heard), BacklogSeconds: seconds(one.caughtUp), Problem: one.problem})
	}
	return list
}

// senders returns those that keep up under a name.
func (f *feeds) senders(name string) (senders []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range f.named(name) {
		if id.sender != "" && f.uptime().Elapsed-f.byID[id].caughtUp < client.FeedPatience {
			senders = append(senders, id.sender)
		}
	}
	return senders
}

// tellFeedsEvery keeps the feeds out of most replies. They are sent again because a coordinator
// may give up on a reply without reading it.
const tellFeedsEvery = 15 * time.Second

// A feedTeller decides which of one connection's replies carry the feeds.
type feedTeller struct {
	mu     sync.Mutex
	next   time.Duration // an uptime
	notFed bool          // as last told
	gapped bool
}

// tell returns the feeds if they are due, or if the branch has become fed or not fed, or has its first gap or none. Otherwise it returns nil.
// Replies overtake one another, so each question is told for itself that its snapshot is not fed.
func (t *feedTeller) tell(f *feeds, gaps []window.Gap, question bool) *wire.Feeds {
	t.mu.Lock()
	defer t.mu.Unlock()
	list, now := f.list(), f.uptime().Elapsed
	notFed := slices.ContainsFunc(list, client.Feed.InTrouble)
	gapped := len(gaps) > 0
	f.toldOfGap.Store(gapped)
	if now < t.next && notFed == t.notFed && gapped == t.gapped && !(notFed && question) {
		return nil
	}
	t.next, t.notFed, t.gapped = now+tellFeedsEvery, notFed, gapped
	told := &wire.Feeds{}
	for _, gap := range gaps[max(len(gaps)-client.MaxGapsListed, 0):] {
		told.Gaps = append(told.Gaps, &wire.LogGap{Since: gap.Since, Until: gap.Until, Reason: gap.Reason})
	}
	for _, one := range list {
		told.Feeds = append(told.Feeds, &wire.Feed{Name: one.Name, SilentSeconds: one.SilentSeconds, BacklogSeconds: one.BacklogSeconds, Problem: one.Problem})
	}
	return told
}

func (n *Node) serveFeed(w http.ResponseWriter, r *http.Request) error {
	query, name := httpapi.ParseQuery(r), r.PathValue("name")
	caughtUp, problem, sender := query.Bool("caught_up"), query.Text("problem"), query.Text("sender")
	log, ago := query.Bool("log"), time.Duration(0)
	if asOf := query.Time("as_of"); !asOf.IsZero() {
		ago = max(n.feeds.now().Sub(asOf), 0) // both are by the wall clock, which may be wrong
	}
	if err := cmp.Or(checkFeedName(name), checkFeedName(cmp.Or(sender, name))); err != nil {
		query.Failf("%v", err)
	}
	if err := query.Err(); err != nil {
		return err
	}
	problem = strings.ToValidUTF8(problem[:min(len(problem), client.MaxFeedText)], "")
	if err := n.feeds.report(feedID{name, sender}, feedReport{n.store.Now(), log, caughtUp, problem, ago}); err != nil {
		return err
	}
	n.feeds.pass(n.store)
	reply := client.FeedReply{HourSeconds: int64(n.config.Hour / time.Second)}
	if _, owed := n.store.Health().Owed[name]; !owed {
		reply.CountedUntil = n.store.LastPlaced()
	}
	return httpapi.WriteJSON(w, reply)
}

func (n *Node) serveRetireFeed(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.ParseQuery(r).Err(); err != nil {
		return err
	}
	name := r.PathValue("name")
	if err := n.feeds.retire(name); err != nil {
		return err
	}
	n.feeds.pass(n.store)
	n.log.Warn("a feed was retired", "feed", name, "by", n.http.Caller(r))
	return httpapi.WriteJSON(w, struct{}{})
}

var importName = regexp.MustCompile("^" + client.ImportPrefix + "[0-9a-f]{12}$")

// serveNamesakes tells a shipper who else has used its name, and so may have counted its lines.
func (n *Node) serveNamesakes(w http.ResponseWriter, r *http.Request) error {
	query, name := httpapi.ParseQuery(r), r.PathValue("name")
	if err := store.CheckProducer(name); err != nil {
		query.Failf("%v", err)
	}
	if err := query.Err(); err != nil {
		return err
	}
	found := client.Namesakes{Senders: n.feeds.senders(name), Counters: n.config.Counters, HourSeconds: int64(n.config.Hour / time.Second)}
	found.SettingsUnheard = n.settings.unheard() // first, so that the settings are no older
	settings := n.settings.current()
	found.Params, found.SettingsVersion = settings.Params, settings.Version
	// This comes first, so that the snapshot has all of an import that has ended.
	importing := slices.ContainsFunc(n.feeds.list(), func(f client.Feed) bool { return importName.MatchString(f.Name) })
	snap := n.store.Pin()
	defer snap.Close()
	found.Batches = namesakes(name, snap.PossibleShippers())
	found.Producers = slices.Sorted(maps.Keys(found.Batches))
	found.Imported, found.Importing = snap.Imported(), importing && len(found.Producers) == 0
	var newest uint64
	for _, producer := range found.Producers {
		if text, seq := snap.Bookmark(producer); seq > newest {
			found.Bookmark, newest = text, seq
		}
	}
	return httpapi.WriteJSON(w, found)
}

// namesakes returns the last batch of each of a name's outboxes that has sent more than its first, which is empty.
func namesakes(name string, progress iter.Seq2[string, uint64]) map[string]uint64 {
	batches := map[string]uint64{}
	for producer, last := range progress {
		if last > 1 && strings.HasPrefix(producer, name) {
			if shipper, _ := client.ShipperOf(producer); shipper == name {
				batches[producer] = last
			}
		}
	}
	return batches
}

// onlyIfSeen has a shipper's batch refused if its namesakes' batches have changed since it looked, for they may hold its lines.
func onlyIfSeen(batch *store.Batch, producer, seen string) {
	if seen == "" {
		return
	}
	if name, isShipper := client.ShipperOf(producer); isShipper {
		batch.OnlyIf(func(progress iter.Seq2[string, uint64]) bool {
			return client.Namesakes{Batches: namesakes(name, progress)}.Seen(producer) == seen
		})
	}
}
