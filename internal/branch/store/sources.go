package store

// Sources. A cache can write each request to several logs, such as a spool and a log of its own.
// Neither the lines nor their paths prove that two logs are of different caches, so only a person
// can say that. Unless one has,
//
//	no second is counted both from one shipper's followed log and from another shipper's log.
//
// Each batch claims some seconds for its shipper, in its own entry of the log. A batch with counts is refused
// if a rival has claimed any of them. The spool wins, because its empty batches claim the present too:
// the follower can then add nothing more, and the spool soon has only lines that are later than the follower's.
// Of two followed logs the first wins: while its shipper is expected, the second can claim nothing
// after its lines, and nothing at all while the first has yet to replay.
// Two that were both followed before that rule are apart.
//
// An import is the rival of every shipper that has not left out its lines, whichever of the two comes first.
//
// Shippers of one name are no rivals. They have their own rule (ship/takeover.go), and a move to the spool has a cut.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/window"
)

// A RivalError refuses a batch whose requests may have been counted from the log of another shipper.
type RivalError struct{ Rival string }

func (e *RivalError) Error() string {
	return fmt.Sprintf("the shipper %q has counted the same time from another log, so requests could count twice", e.Rival)
}

// From says which log the batch was made from. feeds names the shippers that the branch still expects.
func (b *Batch) From(source window.Source, feeds []string) { b.source, b.feeds = &source, feeds }

// claim returns the seconds in which the batch's requests may have ended. They reach the present if its shipper is live.
func (b *Batch) claim(now int64) (seconds window.Period) {
	if b.Len() > 0 {
		seconds = b.lines.Ended.Join(b.lines.Strays)
		if seconds.IsZero() {
			seconds = window.Period{1, now}
		} else if !b.source.Spool { // its times need not be the spool's to the second
			seconds = window.Period{max(seconds[0]-window.Grace, 1), max(seconds[1], min(seconds[1]+window.Grace, now))}
		}
		if seconds[1] > now+window.Grace { // a wrong time must not claim the future
			seconds = window.Period{min(seconds[0], now-window.Grace), now}
		}
	}
	if b.source.Live && (b.source.Spool || b.Len() > 0) {
		seconds = seconds.Join(window.Period{now, now})
	}
	return seconds
}

// admit returns a batch's source as the batch leaves it, and the gaps of the followers that it stops.
// It returns nil for a batch that names no source.
func (g *group) admit(b *Batch) (_ *manifest.Source, gaps []window.Gap, _ error) {
	if b.lines == nil {
		return nil, nil, nil
	} else if err := g.checkImports(b); err != nil || b.source == nil {
		return nil, nil, err
	}
	now, sources := g.opts.Now().Unix(), g.manifest.Sources
	own, seconds := manifest.Source{Name: b.source.Name}, b.claim(now)
	if i := slices.IndexFunc(sources, func(s manifest.Source) bool { return s.Name == own.Name }); i >= 0 {
		own = sources[i]
	} else if b.number > 1 { // an earlier build took its batches, and kept no claims
		seconds = seconds.Join(window.Period{1, now})
	}
	own.ApartFrom = b.source.ApartFrom
	startsSpool := b.source.Spool && own.Spooled.IsZero() && !seconds.IsZero()
	for _, other := range sources {
		theirs := *other.Claimed(!b.source.Spool)
		switch {
		case theirs.IsZero() || !own.IsRival(other):
		case b.Len() > 0 && theirs.Touches(seconds[0], seconds[1]+1):
			return nil, nil, &RivalError{other.Name}
		case startsSpool && other.Spooled.IsZero() && slices.Contains(b.feeds, other.Name):
			// Its unsent lines will be refused, and may be older than the spool.
			gaps = append(gaps, window.Gap{Since: other.LastLine, Reason: window.Reason("a spool has taken the place of the followed log " + other.Name)})
		}
	}
	if !b.source.Spool {
		if own.Followed.IsZero() {
			own.NeedsApart = b.source.NeedsApart
		}
		if rival := cmp.Or(followedRival(own, b, seconds, sources, now), replayingRival(own, b, g.manifest.Owed)); rival != "" {
			return nil, nil, &RivalError{rival}
		}
	}
	claimed := own.Claimed(b.source.Spool)
	*claimed, own.LastLine = claimed.Join(seconds), max(own.LastLine, min(b.lines.Ended[1], now))
	if skips := b.source.SkipsImport; skips != nil && b.Len() > 0 {
		own.Counted, own.SkipsImport, own.ImportBytes = own.Counted.Join(b.lines.Ended), *skips, b.source.ImportBytes
	}
	return &own, gaps, nil
}

// followedRival returns the name of another followed log that may have the requests of a batch, or "".
func followedRival(s manifest.Source, b *Batch, seconds window.Period, sources []manifest.Source, now int64) string {
	for _, other := range sources {
		theirs := other.Followed
		if b.Len() == 0 || theirs.IsZero() || !s.IsRival(other) || !s.NeedsApart && !other.NeedsApart {
			continue
		}
		if s.Followed.IsZero() && other.Spooled.IsZero() && slices.Contains(b.feeds, other.Name) {
			theirs = theirs.Join(window.Period{now, now}) // its next lines must not be the ones to wait
		}
		if theirs.Touches(seconds[0], seconds[1]+1) {
			return other.Name
		}
	}
	return ""
}

// replayingRival returns the name of a shipper that has yet to replay, and so to claim its seconds again, or "".
// A followed log that has never counted must not take those first.
func replayingRival(s manifest.Source, b *Batch, owed map[string]uint64) string {
	if b.Len() == 0 || !s.Followed.IsZero() || b.number <= owed[b.producer] {
		return ""
	}
	for _, producer := range slices.Sorted(maps.Keys(owed)) {
		if name, _ := window.ShipperOf(producer); owed[producer] > 1 && slices.Contains(b.feeds, name) && s.IsRival(manifest.Source{Name: name}) {
			return name
		}
	}
	return ""
}

// checkImports refuses a batch with which an import and a shipper would both have counted some second.
func (g *group) checkImports(b *Batch) error {
	ended := b.lines.Ended
	if b.Len() == 0 || ended.IsZero() {
		return nil
	}
	// A shipper that knew less of the files may have read lines of any time, since a run can add late ones.
	bytes := window.ImportedBytes(g.manifest.Imported)
	if len(b.lines.Imported) > 0 {
		bytes = window.ImportedBytes(window.WithImported(g.manifest.Imported, b.lines.Imported...))
	}
	clash := func(imported, shipped window.Period, skips, knownBytes int64) bool {
		return (skips < imported[1] || 0 < knownBytes && knownBytes < bytes) && shipped.Touches(imported[0], imported[1]+1)
	}
	if s := b.source; s != nil && s.SkipsImport != nil && clash(window.ImportedSpan(g.manifest.Imported), ended, *s.SkipsImport, s.ImportBytes) {
		return &RivalError{window.ImportRival}
	}
	for _, s := range g.manifest.Sources {
		if len(b.lines.Imported) > 0 && clash(ended, s.Counted, s.SkipsImport, s.ImportBytes) {
			return &RivalError{s.Name}
		}
	}
	return nil
}

// LastLineOf returns the Unix time of the newest line that was counted from a shipper, or 0.
func (s *Store) LastLineOf(shipper string) int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if i := slices.IndexFunc(s.manifest.Sources, func(one manifest.Source) bool { return one.Name == shipper }); i >= 0 {
		return s.manifest.Sources[i].LastLine
	}
	return 0
}
