package fleet

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/core/wire"
)

// readFeeds takes what a branch says of its feeds. They change no count, so too many are cut short and are no violation.
func readFeeds(told *wire.Feeds) (feeds []client.Feed) {
	for _, f := range told.Feeds[:min(len(told.Feeds), client.MaxFeeds)] {
		feeds = append(feeds, client.Feed{Name: printable(f.Name), SilentSeconds: f.SilentSeconds, BacklogSeconds: f.BacklogSeconds, Problem: printable(f.Problem)})
	}
	return feeds
}

// logGaps is what a branch has said of the gaps in its logs that have not been accepted.
type logGaps struct {
	count  int
	newest []client.Gap
}

// hear takes the standing of the newest reply. Each has the count, and only some describe the gaps.
func (g *logGaps) hear(standing *wire.Standing) {
	g.count = int(standing.GetCoverage().GetLogGaps())
	if standing.GetFeeds() == nil {
		return
	}
	at := func(unix int64) (t time.Time) {
		if unix > 0 {
			t = time.Unix(unix, 0).UTC()
		}
		return t
	}
	told := standing.Feeds.Gaps
	g.newest = nil
	for _, gap := range told[:min(len(told), client.MaxGapsListed)] {
		g.newest = append(g.newest, client.Gap{Since: at(gap.Since), Until: at(gap.Until), Reason: printable(gap.Reason)})
	}
}

// dateGaps returns the last of a snapshot's batches that may have told of a gap. The caller holds b.mu. A branch
// of 4b159d91 does not say, so any batch may have, unless its gaps are known to be the same as at its last reply.
func (b *branch) dateGaps(told *wire.Coverage, seq uint64, same bool) uint64 {
	if same || told.GetLogGaps() == 0 {
		seq = min(seq, b.lastGap)
	}
	return cmp.Or(told.GetLastGap(), seq)
}

// advice is that of the warning gap.
func (g logGaps) advice() string {
	text := "its log has a gap"
	if g.count > 1 {
		text = fmt.Sprintf("its log has %d gaps", g.count)
	}
	for _, gap := range slices.Backward(g.newest) {
		text += "; " + gap.String()
	}
	return text + ": mend the cause, and then run 'treetop accept-loss'"
}

// notFedAdvice returns the advice of a branch's warning not_fed, or "" if it is fed.
func notFedAdvice(feeds []client.Feed) string {
	var troubles []string
	for _, feed := range feeds {
		if feed.InTrouble() {
			troubles = append(troubles, feed.Trouble())
		}
	}
	if troubles == nil {
		return ""
	}
	return strings.Join(troubles, "; ") + ": its counts are old; run 'treetop doctor' there"
}

// NotFed reports whether one of a branch's feeds had stopped, or was far behind, when the branch last told of them.
func (f *Fleet) NotFed(name string) bool {
	return slices.ContainsFunc(f.feedsOf(name), client.Feed.InTrouble)
}

// FeedProblems returns what those feeds last said was holding them up, or "".
func (f *Fleet) FeedProblems(name string) string {
	var said []string
	for _, feed := range f.feedsOf(name) {
		if feed.InTrouble() && feed.Problem != "" {
			said = append(said, fmt.Sprintf("The shipper %s said: %s", feed.Name, feed.Problem))
		}
	}
	return strings.Join(said, ". ")
}

// feedsOf returns nil for a branch that has always been fed.
func (f *Fleet) feedsOf(name string) []client.Feed {
	if _, once := f.onceNotFed.Load(name); !once {
		return nil
	}
	b := f.branch(name)
	b.mu.Lock()
	defer b.mu.Unlock()
	known := b.last
	if up := b.up.Load(); up != nil {
		known = &up.facts
	}
	if known == nil {
		return nil
	}
	return known.feeds
}

func (f *facts) notFed() bool { return slices.ContainsFunc(f.feeds, client.Feed.InTrouble) }
