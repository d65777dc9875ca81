package store

// The store's part of manifest/flaws.go.

import (
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/window"
)

// WrittenOff returns the times of the losses and gaps that have been accepted.
func (p *Snapshot) WrittenOff() []window.Period {
	l := p.manifest
	periods := l.WrittenOffLosses(p.confirmed)
	// An inherited gap comes again with a replay, and must then be accepted like any other.
	notReplayed := len(periods) > 0
	for _, gap := range l.LogGaps {
		if gap.Accepted && (gap.Reason != manifest.InheritedGap || notReplayed) {
			periods = append(periods, gap.Period())
		}
	}
	return window.Unite(periods, window.MaxWrittenOff)
}

// beyond returns those of some periods that no known one covers, from a second on.
func beyond(periods, known []window.Period, from int64) (news []window.Period) {
	for _, p := range periods {
		p[0] = max(p[0], from)
		if p[0] <= p[1] && !slices.ContainsFunc(known, func(k window.Period) bool { return k[0] <= p[0] && p[1] <= k[1] }) {
			news = append(news, p)
		}
	}
	return news
}

// inherit logs the flaws of a note that the store does not know.
func (g *group) inherit(n manifest.Note) {
	l := g.manifest
	if n.Flaws == nil {
		return
	}
	own, from := l.Flaws(), int64(0)
	// A folder that has more than the note's had, such as a newer backup, did not lose what that one wrote off up to then.
	if len(n.Tips) > 0 && l.OwnBatches(n.Tips[0]) > 0 {
		from = l.LastPlaced().Unix
	}
	unlisted := map[string]manifest.Hindsight{}
	for producer, r := range n.Flaws.Unlisted {
		if reach := l.ReachOf(producer, r, l.Seq); reach != 0 {
			from = min(from, reach)
		}
		if known := l.Unlisted[producer]; known.Join(r) != known {
			unlisted[producer] = r
		}
	}
	news := manifest.Flaws{Lines: beyond(n.Flaws.Lines, own.Lines, 0), Losses: beyond(n.Flaws.Losses, own.Losses, from), Unlisted: unlisted}
	news.Revisions, news.Accepted = n.Flaws.Revisions.After(l.Revisions.Latest()), l.NewAcceptances(n.Flaws.Accepted)
	for i, m := range n.Flaws.Misplaced {
		goesOn := i < n.Flaws.Own && l.LeadsThrough(lineage.Tip{Point: n.Flaws.Of})
		// Another record of the same time is not enough, since it spoils no window that has its batches.
		joined := func(has manifest.Misplaced) bool { return goesOn && has.Join(m) == has }
		if !slices.Contains(own.Misplaced, m) && !slices.ContainsFunc(l.Misplaced, joined) && len(beyond([]window.Period{m.Ended}, own.Lines, 0)) > 0 {
			news.Misplaced = append(news.Misplaced, m)
		}
	}
	if len(news.Lines)+len(news.Misplaced)+len(news.Losses)+len(unlisted)+len(news.Revisions)+len(news.Accepted) > 0 {
		g.addEvent(manifest.Event{Flaws: &news})
	}
}

// hidesFlaws reports whether a tip is from a note that does not list them.
func (g *group) hidesFlaws(t lineage.Tip) bool {
	return slices.ContainsFunc(g.committer.found, func(n manifest.Displaced) bool { return n.Flaws == nil && n.HasRun(t.Run) })
}

// listsFlaws reports whether a note that is being heeded has those of a tip.
func (g *group) listsFlaws(t lineage.Tip) bool {
	return slices.ContainsFunc(g.committer.found, func(n manifest.Displaced) bool { return n.Flaws != nil && n.Flaws.Of == t.Point })
}

// precedes returns how many of the store's batches came before all that it lacks of a lineage, if a note has its tip.
func (g *group) precedes(t lineage.Tip, shared uint64) (seq uint64) {
	l := g.manifest
	for _, n := range g.committer.found {
		// The first tip is of the note's own folder. That passes on the others until its repair is over.
		place := slices.IndexFunc(n.Tips, func(noted lineage.Tip) bool { return noted.Point == t.Point })
		if place < 0 {
			continue
		}
		// The note was beside this folder first. So each lost batch came after its producer's last one here, even if it was a replay there.
		listsAll := n.Original && l.HasAnyRun(n.Followed) && l.Noted != nil && slices.Contains(l.Noted.Runs, t.Run)
		// A folder that has given up a producer's old batches places its next lines at any time.
		gaveUp := n.Flaws == nil || slices.Contains(n.Unheard, repair.Reused) || len(beyond(n.Flaws.Losses, nil, l.LastPlaced().Unix)) > 0
		if shared == 0 && listsAll && !gaveUp && g.committer.foundLate < l.Seq {
			seq = l.Seq
			for producer := range t.Claims {
				if has := l.Producers[producer]; t.Claims[producer].Batch > has.Batch {
					seq = min(seq, has.Seq)
				}
			}
		}
		if place == 0 && n.Began > 0 {
			seq = max(seq, l.LastBefore(n.Began, l.Timeline.Known))
		}
	}
	if seq <= l.Horizon {
		return 0
	}
	return seq
}
