// Package branchmark has marks: how far a branch is known to have got, and which of its losses have been accepted.
// Coordinators keep them, and a branch holds its disk against them.
package branchmark

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/lineage"
	"github.com/fernway/treetop/internal/core/window"
	"github.com/fernway/treetop/internal/sys/prefetch"
)

// Accepting a loss forgives the batches that were acknowledged before it, and no
// later ones. Any disk, a branch's or a coordinator's, can be wiped or come back
// old, so no counter can show which came first: it starts again, or repeats itself.
// Epochs can. Each process of a branch has a new, random one.
//
// A mark therefore names the epochs that its progress was seen in. An acceptance
// names the epochs that it knew of, which had all ended but the one that accepted.
// It forgives a mark only if it names all of that mark's epochs. Any other mark
// still binds, whatever its generation. So forgetting an epoch or an acceptance can
// make an administrator accept a loss twice, but cannot hide one.
//
// A mark keeps few epochs, and a failing machine may restart any number of times. So an
// acceptance from a mark that may have dropped some also names its own time, as if that were
// one more epoch. That forgives a mark of a lower generation whose branch was last seen before then.

const (
	// KeptEndedEpochs is how many restarts an old copy of a mark may have missed, and still be forgiven.
	KeptEndedEpochs = 3
	// MaxForgiven is how many forgiven epochs are remembered.
	MaxForgiven = 16
	// An id from firstTime to lastTime is the Unix second of an acceptance. A random one is in that range once in 2^30.
	firstTime, lastTime = 1 << 30, 1 << 34
	// A mark with too many revisions drops those that are 30 days older than its last. The stored totals have long taken note of them.
	revisionsKeptMillis = 30 * 24 * 3600 * 1000
	// Untraced stands in Progress for the tips or producers that a mark had no room for. No branch has a batch of this name.
	Untraced = anonymous.Prefix + "untraced"
)

// A Mark is how far a branch is known to have got. Its maps and slices are shared
// between goroutines, so they are replaced and never changed.
type Mark struct {
	// Generation rises whenever Forgiven changes, and is at least each of its values.
	Generation uint64 `json:"generation,omitempty"`
	// Unused counts the newest generations that were begun only to void reports, and in which no snapshot has been seen.
	// They say nothing of when the progress was acknowledged, so they do not outdate an acceptance. Earlier builds drop it, and forgive less.
	Unused uint64 `json:"unused,omitempty"`
	// Forgiven[e] = g says that a loss was accepted after all that the process
	// with epoch e had acknowledged in generations below g.
	Forgiven map[uint64]uint64 `json:"forgiven,omitempty"`
	// Since is the first generation whose reports still hold. It passes a mark's generation when
	// one of its epochs is forgiven, so a report holds only while its batches are in Progress.
	Since uint64 `json:"since,omitempty"`
	// Progress falls only when the whole mark is forgiven.
	Progress Progress `json:"progress,omitempty"`
	// Tips are the ends of the lineages in which Progress was seen, but for those that another includes. They are forgiven with Progress.
	Tips []lineage.Tip `json:"tips,omitempty"`
	// Epochs are the newest first. All of Progress was acknowledged in those that have not Ended, or before them.
	Epochs []Epoch `json:"epochs,omitempty"`
	// Seen is when a coordinator last heard from the branch, roughly, in Unix seconds.
	Seen int64 `json:"seen,omitempty"`
	// Coverage is the newest from a snapshot that had lost nothing, or nil. It is forgiven with Progress.
	Coverage *item.Coverage `json:"coverage,omitempty"`
	// WrittenOff has the times of all the losses and gaps that any disk of the branch has accepted.
	// It is never forgiven, since a later disk may know nothing of them.
	WrittenOff []window.Period `json:"written_off,omitempty"`
	// Revisions are those of all its disks, and are never forgiven either.
	Revisions window.Revisions `json:"revisions,omitempty"`
}

// An Epoch is what a mark knows of one process of its branch.
type Epoch struct {
	ID uint64 `json:"id"`
	// Ended means that another process has answered since this one did.
	Ended bool `json:"ended,omitempty"`
	// Version rises each time that Ended is set or cleared. It is cleared if two processes were alive at once.
	Version uint64 `json:"version,omitempty"`
}

// Prefetch asks the processor for what a usual mark points to.
func (m *Mark) Prefetch() {
	prefetch.Slice(m.Tips)
	prefetch.Slice(m.Epochs)
	prefetch.Of(m.Coverage)
}

// Bytes returns about the most that m's progress, tips and forgiven epochs can take in JSON.
func (m Mark) Bytes() int {
	n := m.Progress.Bytes() + len(m.Forgiven)*len(`"18446744073709551615":9223372036854775807,`)
	for _, t := range m.Tips {
		n += t.Bytes()
	}
	return n
}

// HasCounted reports whether the branch is known to have counted anything, even if that has since been lost.
func (m Mark) HasCounted() bool { return len(m.Progress)+len(m.Forgiven)+len(m.WrittenOff) > 0 }

// Forgives reports whether m knows of a loss that was accepted after all of other's progress.
// A mark from a build that stored no epochs is forgiven by any higher generation.
func (m Mark) Forgives(other Mark) bool {
	other.Generation -= other.Unused
	binds := func(e Epoch) bool { return !e.Ended && m.Forgiven[e.ID] <= other.Generation }
	return m.Generation > other.Generation && (!slices.ContainsFunc(other.Epochs, binds) || m.acceptedAfter(other))
}

// acceptedAfter reports whether an acceptance is later than other both by its generation and by its time.
func (m Mark) acceptedAfter(other Mark) bool {
	for id, generation := range m.Forgiven {
		if generation > other.Generation && other.Seen >= firstTime && uint64(other.Seen) < id && id <= lastTime {
			return true
		}
	}
	return false
}

// Lacks returns the entries of other's progress that m has neither got nor forgiven.
func (m Mark) Lacks(other Mark) Progress {
	if m.Forgives(other) || m.Progress.Covers(other.Progress) {
		return nil
	}
	return m.Progress.Lacks(other.Progress)
}

// TipsToHold returns the tips of other that m has not forgiven. Numbers cannot say whether a snapshot holds them.
func (m Mark) TipsToHold(other Mark) []lineage.Tip {
	if m.Forgives(other) {
		return nil
	}
	return other.Tips
}

// Covers reports whether m has lost nothing of other that was not forgiven.
func (m Mark) Covers(other Mark) bool { return len(m.Lacks(other)) == 0 }

// Continues reports whether m, which has been merged with an earlier mark, adds to that only what the branch's
// present process has taken since. A snapshot that covered the earlier mark then has all of m that is older than itself.
func (m Mark) Continues(earlier Mark) bool {
	switch {
	case m.Generation != earlier.Generation || m.Progress[Untraced] != earlier.Progress[Untraced] || !slices.Equal(m.Epochs, earlier.Epochs):
		return false
	case slices.EqualFunc(m.Tips, earlier.Tips, lineage.Tip.Same):
		return earlier.Progress.Covers(m.Progress) && slices.Equal(m.Revisions, earlier.Revisions)
	}
	breaks := func(t lineage.Tip) bool {
		return !slices.ContainsFunc(earlier.Tips, t.Same) && !t.Continues(earlier.Tips)
	}
	return !slices.ContainsFunc(m.Tips, breaks)
}

// VouchesFor reports whether m can tell a restored branch, whose snapshot is other, which producers its backup may lack.
//
// Any snapshot raises a mark, but only one that is not behind gives it Coverage. A restored branch is behind
// until a mark has vouched for it, so it cannot have made such a mark itself. Nor can an empty folder.
func (m Mark) VouchesFor(other Mark) bool {
	return m.Coverage != nil && m.Coverage.Seq > 0 && !other.Forgives(m)
}

// Merge combines two marks of one branch. Coordinators may exchange marks in any
// order and any number of times: they come to agree, and lose only what was forgiven.
func (m Mark) Merge(other Mark) Mark {
	forgiven := mergeForgiven(m.Forgiven, other.Forgiven)
	since := max(m.sinceAfter(other, forgiven), other.sinceAfter(m, forgiven))
	switch {
	case other.Forgives(m):
		m.Tips = other.Tips
		m.Progress, m.Coverage = other.Progress, other.Coverage
	case !m.Forgives(other):
		m.Progress = m.Progress.Join(other.Progress)
		tips, whole := lineage.Join(m.Tips, other.Tips)
		m.Tips = tips
		if !whole {
			m.Progress = m.Progress.Join(Progress{Untraced: 1})
		}
		if other.Coverage.Compare(m.Coverage) > 0 {
			m.Coverage = other.Coverage
		}
	}
	ours, oursUsed := m.generationWith(forgiven)
	theirs, theirsUsed := other.generationWith(forgiven)
	m.Generation, m.Since = max(ours, theirs), since
	m.Unused = m.Generation - max(oursUsed, theirsUsed)
	m.Forgiven, m.Epochs, m.Seen = forgiven, mergeEpochs(m.Epochs, other.Epochs), max(m.Seen, other.Seen)
	if len(other.WrittenOff) > 0 && !slices.Equal(m.WrittenOff, other.WrittenOff) {
		m.WrittenOff = window.Unite(slices.Concat(m.WrittenOff, other.WrittenOff), window.MaxWrittenOff)
	}
	latest := max(m.Revisions.Latest(), other.Revisions.Latest(), revisionsKeptMillis)
	m.Revisions = m.Revisions.With(other.Revisions, latest-revisionsKeptMillis)
	return m
}

// MergeStored is Merge for a mark from a store. An empty m, as at a start, has not met the branch,
// so the stored mark's acceptances are no news to it: only that mark knows which reports they have voided.
func (m Mark) MergeStored(stored Mark) Mark {
	merged := m.Merge(stored)
	if m.Generation == 0 && len(m.Epochs)+len(m.Progress) == 0 {
		merged.Since = stored.Since
	}
	return merged
}

// generationWith returns the least generation that m can have once it knows of forgiven, and the newest that is not Unused.
func (m Mark) generationWith(forgiven map[uint64]uint64) (generation, used uint64) {
	if maps.Equal(m.Forgiven, forgiven) {
		return m.Generation, m.Generation - m.Unused
	}
	return m.Generation + 1, m.Generation + 1
}

// sinceAfter returns m's Since once it has met other, and knows of forgiven. An acceptance that names
// none of m's epochs is from another lineage, and takes nothing from m's reports.
func (m Mark) sinceAfter(other Mark, forgiven map[uint64]uint64) uint64 {
	isNews := func(e Epoch) bool { return forgiven[e.ID] > m.Forgiven[e.ID] }
	if other.Forgives(m) || slices.ContainsFunc(m.Epochs, isNews) {
		return m.Generation + 1
	}
	return m.Since
}

// Observe returns what a snapshot adds to m. The process with the given epoch must
// have pinned it after m was read, so every other process in m has ended.
func (m Mark) Observe(epoch uint64, snapshot Mark) Mark {
	merged := m.Merge(Mark{Generation: snapshot.Generation, Forgiven: snapshot.Forgiven})
	// Whatever m has forgiven was accepted before this snapshot, even if the branch has not heard of it.
	snapshot.Generation, snapshot.Forgiven, snapshot.Epochs = merged.Generation, merged.Forgiven, Succeed(m.Epochs, epoch)
	return snapshot
}

// Accept returns the mark of a branch that knew what m knows, and has accepted a loss
// after the given epochs. It has no progress.
func (m Mark) Accept(epochs []uint64) Mark {
	accepted := Mark{Generation: m.Generation + 1, Forgiven: map[uint64]uint64{}}
	for _, epoch := range epochs {
		accepted.Forgiven[epoch] = accepted.Generation
	}
	accepted.Forgiven = mergeForgiven(m.Forgiven, accepted.Forgiven)
	return accepted
}

// EpochIDs returns the epochs that an acceptance must name to forgive m, and recent copies of it.
func (m Mark) EpochIDs() (ids []uint64) {
	for _, e := range m.Epochs {
		ids = append(ids, e.ID)
	}
	return ids
}

// ToForgive returns the ids that an acceptance made now must name to forgive m, and all earlier copies of it.
func (m Mark) ToForgive(now time.Time) []uint64 {
	if len(m.Epochs) <= KeptEndedEpochs {
		return m.EpochIDs()
	}
	return append(m.EpochIDs(), uint64(now.Unix()))
}

// Succeed returns epochs with all of them ended but id.
func Succeed(epochs []Epoch, id uint64) []Epoch {
	if len(epochs) == 0 {
		return []Epoch{{ID: id}}
	}
	var changes []Epoch
	version := epochs[0].Version + 1
	for _, e := range epochs {
		if !e.Ended && e.ID != id {
			changes = append(changes, Epoch{ID: e.ID, Ended: true, Version: version})
		}
	}
	// Some epoch has not ended, so with no changes that one is id.
	if changes == nil {
		return epochs
	}
	return mergeEpochs(epochs, append(changes, Epoch{ID: id, Version: version}))
}

// mergeEpochs takes the highest version of each epoch, and drops all but the newest that have ended.
func mergeEpochs(a, b []Epoch) (merged []Epoch) {
	if len(b) == 0 || slices.Equal(a, b) {
		return a
	}
	all := slices.Concat(a, b)
	// Of two with one version, the one that has not ended comes first. So some epoch always binds.
	slices.SortFunc(all, func(x, y Epoch) int {
		return cmp.Or(cmp.Compare(y.Version, x.Version), cmp.Compare(x.endedBit(), y.endedBit()), cmp.Compare(x.ID, y.ID))
	})
	taken, ended := map[uint64]bool{}, 0
	for _, e := range all {
		if taken[e.ID] {
			continue
		}
		taken[e.ID] = true
		ended += e.endedBit()
		if !e.Ended || ended <= KeptEndedEpochs {
			merged = append(merged, e)
		}
	}
	return merged
}

func (e Epoch) endedBit() int {
	if e.Ended {
		return 1
	}
	return 0
}

// mergeForgiven takes the higher generation of each epoch, and keeps the MaxForgiven highest.
func mergeForgiven(a, b map[uint64]uint64) map[uint64]uint64 {
	if len(b) == 0 || maps.Equal(a, b) {
		return a
	}
	merged := maps.Clone(b)
	for epoch, generation := range a {
		merged[epoch] = max(merged[epoch], generation)
	}
	newestFirst := slices.SortedFunc(maps.Keys(merged), func(x, y uint64) int {
		return cmp.Or(cmp.Compare(merged[y], merged[x]), cmp.Compare(x, y))
	})
	for _, epoch := range newestFirst[min(len(newestFirst), MaxForgiven):] {
		delete(merged, epoch)
	}
	return merged
}

// AddsTo reports whether m, which has been merged with old, is worth a write. A change of Seen alone is not.
func (m Mark) AddsTo(old Mark) bool {
	return !old.Covers(m) || old.Generation != m.Generation || old.Since != m.Since || !slices.Equal(old.Epochs, m.Epochs) ||
		!slices.Equal(old.WrittenOff, m.WrittenOff) || !slices.Equal(old.Revisions, m.Revisions) ||
		m.Coverage.Compare(old.Coverage) != 0 || old.Seen == 0 && m.Seen != 0 || !slices.EqualFunc(old.Tips, m.Tips, lineage.Tip.Same)
}
