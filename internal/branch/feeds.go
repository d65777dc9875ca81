package branch

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/store"
	"github.com/fernway/treetop/internal/uptime"
	"github.com/fernway/treetop/internal/wire"
)

// feedsFile has the name of each feed on a line, so that the branch misses one that does not come back after a reboot.
const feedsFile = "feeds"

// feeds records when each of the branch's feeds last reported and was last caught up. See client.Feed.
// Its times are uptimes, so setting the clock raises no warning.
type feeds struct {
	path   string
	uptime func() uptime.Reading

	mu      sync.Mutex
	byName  map[string]feed
	unsaved bool // the file does not have the names in byName
}

type feed struct {
	heard, caughtUp time.Duration
	problem         string
}

func openFeeds(dir string, clock func() uptime.Reading) (*feeds, error) {
	if clock == nil {
		clock = uptime.Now
	}
	f := &feeds{path: filepath.Join(dir, feedsFile), uptime: clock, byName: map[string]feed{}}
	text, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	now := clock().Elapsed
	for line := range strings.Lines(string(text)) {
		// A damaged line is no reason to stop counting. Its feed will report again.
		name := strings.TrimSuffix(line, "\n")
		if checkFeedName(name) == nil && len(f.byName) < client.MaxFeeds {
			f.byName[name] = feed{heard: now, caughtUp: now}
		}
	}
	return f, nil
}

func checkFeedName(name string) error {
	if len(name) > client.MaxFeedText {
		return fmt.Errorf("a feed's name must be at most %d bytes", client.MaxFeedText)
	}
	return store.CheckProducer(name)
}

func (f *feeds) report(name string, caughtUp bool, problem string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	was, known := f.byName[name]
	if !known && len(f.byName) == client.MaxFeeds {
		return httpapi.Problemf(http.StatusInsufficientStorage, "the branch has %d feeds, and can take no more: use 'treetop retire-feed' on those that are gone", client.MaxFeeds)
	}
	now := f.uptime().Elapsed
	if caughtUp || !known {
		was.caughtUp = now
	}
	f.byName[name], f.unsaved = feed{now, was.caughtUp, problem}, f.unsaved || !known
	return f.save()
}

func (f *feeds) retire(name string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if _, known := f.byName[name]; !known && !f.unsaved {
		return httpapi.Problemf(http.StatusNotFound, "the branch has no feed named %q, only %q", name, slices.Sorted(maps.Keys(f.byName)))
	}
	delete(f.byName, name)
	f.unsaved = true
	return f.save()
}

// save writes the names if they have changed. The caller holds mu.
func (f *feeds) save() error {
	if !f.unsaved {
		return nil
	}
	if err := replaceFile(f.path, strings.Join(slices.Sorted(maps.Keys(f.byName)), "\n")+"\n"); err != nil {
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
	for _, name := range slices.Sorted(maps.Keys(f.byName)) {
		one := f.byName[name]
		list = append(list, client.Feed{Name: name, SilentSeconds: seconds(one.heard), BacklogSeconds: seconds(one.caughtUp), Problem: one.problem})
	}
	return list
}

// tellFeedsEvery keeps the feeds out of most replies. They are sent again because a coordinator
// may give up on a reply without reading it.
const tellFeedsEvery = 15 * time.Second

// A feedTeller decides which of one connection's replies carry the feeds.
type feedTeller struct {
	mu     sync.Mutex
	next   time.Duration // an uptime
	notFed bool          // as last told
}

// tell returns the feeds if they are due, or if the branch has become fed or not fed. Otherwise it returns nil.
func (t *feedTeller) tell(f *feeds) *wire.Feeds {
	t.mu.Lock()
	defer t.mu.Unlock()
	list, now := f.list(), f.uptime().Elapsed
	notFed := slices.ContainsFunc(list, client.Feed.InTrouble)
	if now < t.next && notFed == t.notFed {
		return nil
	}
	t.next, t.notFed = now+tellFeedsEvery, notFed
	told := &wire.Feeds{}
	for _, one := range list {
		told.Feeds = append(told.Feeds, &wire.Feed{Name: one.Name, SilentSeconds: one.SilentSeconds, BacklogSeconds: one.BacklogSeconds, Problem: one.Problem})
	}
	return told
}

func (n *Node) serveFeed(w http.ResponseWriter, r *http.Request) error {
	query, name := httpapi.ParseQuery(r), r.PathValue("name")
	caughtUp, problem := query.Bool("caught_up"), query.Text("problem")
	if err := checkFeedName(name); err != nil {
		query.Failf("%v", err)
	}
	if err := query.Err(); err != nil {
		return err
	}
	problem = strings.ToValidUTF8(problem[:min(len(problem), client.MaxFeedText)], "")
	if err := n.feeds.report(name, caughtUp, problem); err != nil {
		return err
	}
	return httpapi.WriteJSON(w, struct{}{})
}

func (n *Node) serveRetireFeed(w http.ResponseWriter, r *http.Request) error {
	if err := httpapi.ParseQuery(r).Err(); err != nil {
		return err
	}
	name := r.PathValue("name")
	if err := n.feeds.retire(name); err != nil {
		return err
	}
	n.log.Warn("a feed was retired", "feed", name, "by", n.http.Caller(r))
	return httpapi.WriteJSON(w, struct{}{})
}
