package fleet

import (
	"slices"
	"strings"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/wire"
)

// readFeeds takes what a branch says of its feeds. They change no count, so too many are cut short and are no violation.
func readFeeds(told *wire.Feeds) (feeds []client.Feed) {
	for _, f := range told.Feeds[:min(len(told.Feeds), client.MaxFeeds)] {
		feeds = append(feeds, client.Feed{Name: printable(f.Name), SilentSeconds: f.SilentSeconds, BacklogSeconds: f.BacklogSeconds, Problem: printable(f.Problem)})
	}
	return feeds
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
	b := f.branch(name)
	b.mu.Lock()
	defer b.mu.Unlock()
	known := b.last
	if b.up != nil {
		known = &b.up.facts
	}
	return known != nil && known.notFed()
}

func (f *facts) notFed() bool { return slices.ContainsFunc(f.feeds, client.Feed.InTrouble) }
