package branch

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/peeraddr"
	"github.com/fernway/treetop/internal/transport/pki"
)

// feeds records when each of the branch's feeds last reported and was last caught up. See client.Feed.
// Its times are uptimes, so setting the clock raises no warning while the branch runs.
type feeds struct {
	dir    string
	store  *store.Store
	now    func() time.Time
	uptime func() uptime.Reading
	// toldOfGap means that coordinators know of a gap that is not accepted, so another is no news.
	toldOfGap atomic.Bool

	// saving is held over the writing of the files, and is taken before mu. Every reply takes mu, so nobody holds that over I/O.
	saving sync.Mutex
	scribe scribe

	mu   sync.Mutex
	byID map[feedID]feed
	// changes counts those to what feedsFile is to hold, and savedChanges those that it has.
	changes, savedChanges int
	// presumed has the names that presume has dealt with, and whether it made their feeds.
	// listed means that the start found a sound list of feeds.
	presumed map[string]bool
	listed   bool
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
	// restored stands in for a passed that was lost, until it next catches up. The store has the lines before it.
	restored int64
	// waits means that it has said that it needs a flag, and has not caught up since.
	waits bool
	// doubted is the Unix time from which its lines may have counted wrongly, or 0. It lasts as long as the wait.
	doubted int64
}

// uptimeAt converts a time in the past. Any other, or none, gives one that is just long enough ago for a warning.
func (f *feeds) uptimeAt(t time.Time) time.Duration {
	age := f.now().Sub(t)
	if t.IsZero() || age < 0 {
		age = client.FeedPatience
	}
	return f.uptime().Elapsed - age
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
	waits         bool
	problem       string
	// ago is how long before then it had caught up. A report can wait out a pause of either program.
	ago     time.Duration
	doubted int64
}

func (f *feeds) report(id feedID, r feedReport) error {
	if err := f.note(id, r); err != nil {
		return err
	}
	return f.save()
}

func (f *feeds) note(id feedID, r feedReport) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	was, known := f.byID[id]
	if !known || was.log != r.log {
		f.changes++
	}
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
	if r.caughtUp && r.log && was.passed == 0 && was.restored == 0 {
		// A new outbox has taken over from those that stopped before its first report, with a gap for their lines.
		before := len(f.byID)
		maps.DeleteFunc(f.byID, func(other feedID, old feed) bool {
			return other.name == id.name && old.log && old.heard < was.caughtUp && (old.waits || now-old.caughtUp >= client.FeedPatience)
		})
		f.changes += before - len(f.byID)
	}
	if r.caughtUp {
		if was.passed > r.at.Unix() { // the store's time has been put back
			was.passed = 0
		}
		was.passed, was.caughtUp = max(was.passed, r.at.Add(-r.ago).Unix()), max(was.caughtUp, now-r.ago)
		was.restored = 0
	}
	waits := r.waits || was.waits && !r.caughtUp
	doubted := earlier(was.doubted, r.doubted)
	if !waits {
		doubted = 0
	}
	if waits != was.waits || doubted != was.doubted {
		f.changes++
	}
	f.byID[id] = feed{now, was.caughtUp, r.problem, r.log, was.passed, was.restored, waits, doubted}
	return nil
}

// pass tells a store how far all the logs have been shipped. Call it whenever a feed has changed.
func (f *feeds) pass(st *store.Store) {
	now := st.Now()
	f.mu.Lock()
	defer f.mu.Unlock()
	var passed *int64
	held := false
	for id, one := range f.byID {
		held = held || one.waits
		// A shipper that awaits its upgrade never said that it has a log, and its lines are still to come.
		if !one.log && shippersSender.MatchString(id.sender) {
			one.log, one.passed = true, now.Add(one.caughtUp-f.uptime().Elapsed).Unix()
		}
		one.passed = cmp.Or(one.passed, one.restored)
		if one.log && (passed == nil || one.passed < *passed) {
			passed = &one.passed
		}
	}
	st.PassLogs(passed)
	st.HoldLogs(held)
}

var shippersSender = regexp.MustCompile(`^[0-9a-f]{8}$`)

func (f *feeds) retire(name string) error {
	if err := f.remove(name); err != nil {
		return err
	}
	return f.save()
}

func (f *feeds) remove(name string) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.named(name)) == 0 && f.savedChanges == f.changes {
		var names []string
		for _, id := range f.ids() {
			names = append(names, id.name)
		}
		return httpapi.Problemf(http.StatusNotFound, "the branch has no feed named %q, only %q", name, slices.Compact(names))
	}
	maps.DeleteFunc(f.byID, func(id feedID, _ feed) bool { return id.name == name })
	f.changes++
	return nil
}

// retireWaiting ends a feed's wait. A run with --once is a feed only for that time, so the feed goes
// too, unless it may have caught up before: that was a shipper which is still expected.
func (f *feeds) retireWaiting(id feedID) error {
	f.mu.Lock()
	if one := f.byID[id]; one.waits {
		one.waits, one.problem, one.doubted = false, "", 0
		f.byID[id] = one
		if one.passed == 0 && one.restored == 0 {
			delete(f.byID, id)
		}
		f.changes++
	}
	f.mu.Unlock()
	return f.save()
}

// waiting returns the senders of a name that wait for a flag.
func (f *feeds) waiting(name string) (senders []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range f.named(name) {
		if f.byID[id].waits {
			senders = append(senders, id.sender)
		}
	}
	return senders
}

// list returns the feeds as they stand, in order of name.
func (f *feeds) list() (list []client.Feed) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := f.uptime().Elapsed
	seconds := func(since time.Duration) uint32 { return uint32(max(0, now-since) / time.Second) }
	for _, id := range f.ids() {
		one := f.byID[id]
		if one.waits || one.log && one.passed == 0 { // one that has never caught up with this folder may be behind by any time
			one.caughtUp = min(one.caughtUp, now-client.FeedPatience)
		}
		list = append(list, client.Feed{Name: id.name, SilentSeconds: seconds(one.heard), BacklogSeconds: seconds(one.caughtUp), Problem: one.problem})
	}
	return list
}

// logs returns the names of the feeds that ship a log.
func (f *feeds) logs() (names []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for id, one := range f.byID {
		if one.log {
			names = append(names, id.name)
		}
	}
	return names
}

func (f *feeds) haveShipper() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.ids(), func(id feedID) bool { return shippersSender.MatchString(id.sender) })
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

// parseFeed reads whose a report is, and what holds that feed up.
func parseFeed(query *httpapi.Query, name string) (_ feedID, problem string) {
	problem, sender := query.Text("problem"), query.Text("sender")
	if err := cmp.Or(checkFeedName(name), checkFeedName(cmp.Or(sender, name))); err != nil {
		query.Failf("%v", err)
	}
	return feedID{name, sender}, strings.ToValidUTF8(problem[:min(len(problem), client.MaxFeedText)], "")
}

func (n *Node) serveFeed(w http.ResponseWriter, r *http.Request) error {
	query, name := httpapi.ParseQuery(r), r.PathValue("name")
	id, problem := parseFeed(query, name)
	caughtUp, log, waits, ago := query.Bool("caught_up"), query.Bool("log"), query.Bool("waits"), time.Duration(0)
	if asOf := query.Time("as_of"); !asOf.IsZero() {
		ago = max(n.feeds.now().Sub(asOf), 0) // both are by the wall clock, which may be wrong
	}
	var doubted int64
	if since := query.Time("doubted_since"); !since.IsZero() {
		doubted = max(since.Unix(), 1)
	}
	if err := query.Err(); err != nil {
		return err
	}
	isKnown := slices.ContainsFunc(n.feeds.list(), func(f client.Feed) bool { return f.Name == name })
	if caughtUp && log {
		if err := n.giveUpDoubts(r.Context(), n.feeds.doubtedBefore(id, r.Header.Get("Treetop-Keeps-Doubts") == "true")); err != nil {
			return err
		}
	}
	if err := n.feeds.report(id, feedReport{n.store.Now(), log, caughtUp, waits, problem, ago, doubted}); err != nil {
		return err
	}
	n.feeds.pass(n.store)
	// A log that is shipped from this machine shows that the cache is here. A sample is only a hint, so it may fail.
	if log && peeraddr.IsLoopbackName(r.RemoteAddr) {
		if err := n.fetching.Read(n.feeds.now()); err != nil {
			n.log.Debug("the cache's sockets cannot be sampled", "error", err)
		}
	}
	reply := client.FeedReply{HourSeconds: int64(n.config.Hour / time.Second)}
	if _, owed := n.store.Health().Owed[name]; !owed {
		reply.CountedUntil = n.store.LastPlaced()
		// A new shipper, too, reports first and then looks for the other. So at least one of them gives way.
		if importName.MatchString(name) && !isKnown && n.awaitsShipper() {
			reply.CountedUntil = n.store.Now().Unix()
		}
	}
	return httpapi.WriteJSON(w, reply)
}

func (n *Node) serveRetireFeed(w http.ResponseWriter, r *http.Request) error {
	query, name := httpapi.ParseQuery(r), r.PathValue("name")
	sender := query.Text("waiting")
	err := query.Err()
	if err == nil && sender != "" {
		err = n.feeds.retireWaiting(feedID{name, sender})
	} else if err == nil {
		err = n.giveUpDoubts(r.Context(), n.feeds.doubtedOf(name))
		if err == nil {
			err = n.feeds.retire(name)
		}
	}
	if err != nil {
		return err
	}
	n.feeds.pass(n.store)
	n.log.Warn("a feed was retired", "feed", name, "by", n.http.Caller(r))
	return httpapi.WriteJSON(w, struct{}{})
}

// awaitsShipper reports whether a shipper may yet send lines of any age: it has never caught up, or must replay.
func (n *Node) awaitsShipper() bool {
	for producer := range n.store.Health().Owed {
		if _, isShipper := client.ShipperOf(producer); isShipper {
			return true
		}
	}
	n.feeds.mu.Lock()
	defer n.feeds.mu.Unlock()
	return slices.ContainsFunc(n.feeds.ids(), func(id feedID) bool { return id.sender != "" && n.feeds.byID[id].log && n.feeds.byID[id].passed == 0 })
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
	found.Waiting = n.feeds.waiting(name)
	found.Branch, found.Fleet = n.config.Identity.Name(), pki.FleetDigest(n.config.Identity.Secret())
	found.SettingsUnheard = n.settings.unheard() // first, so that the settings are no older
	settings := n.settings.current()
	found.Params, found.Zones, found.PersonalSeconds = settings.Params, settings.Zones, settings.PersonalSeconds
	found.PersonalSince = settings.PersonalSince
	found.SettingsVersion = settings.Version
	// This comes first, so that the snapshot has all of an import that has ended.
	importing := n.unfinishedImport() != ""
	snap := n.store.Pin()
	defer snap.Close()
	found.Batches, found.Lost = namesakes(name, snap.PossibleShippers()), namesakes(name, maps.All(snap.LostBatches()))
	for producer, last := range snap.PossibleShippers() {
		if shipper, _ := client.ShipperOf(producer); last == 1 && shipper == name {
			found.Begun = append(found.Begun, producer)
		}
	}
	slices.Sort(found.Begun)
	found.Producers = slices.Sorted(maps.Keys(found.Batches))
	found.Imported, found.Importing = snap.Imported(), importing && len(found.Producers) == 0
	found.CountedUntil, found.Shipping = n.store.LastPlaced(), n.feeds.haveShipper()
	var newest uint64
	for _, producer := range found.Producers {
		if text, seq := snap.Bookmark(producer); seq > newest {
			found.Bookmark, newest = text, seq
		}
	}
	coverage := snap.Coverage()
	for counter, name := range n.config.Counters {
		if gap := coverage.Omission(counter); newest > 0 && (gap.Named.Overlaps(0, newest) || !gap.LeftOut.Overlaps(0, newest)) {
			found.Counted = append(found.Counted, name)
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
