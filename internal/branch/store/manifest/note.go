package manifest

// The manifest's part of ../note.go.

import (
	"slices"

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/lineage"
)

// NotedRuns is how many runs a note has. A mark of an older one makes a repair wait for producers.
const NotedRuns = 64

// A Note is what a store keeps outside its folder.
type Note struct {
	repair.Note
	// Tips are the ends of the lineages in which the batches were acknowledged.
	Tips []lineage.Tip `json:"tips,omitempty"`
	// Tip1 is what a note of version 1 has in place of Tips and Runs. It has no claims.
	Tip1 lineage.Tip `json:"history,omitzero"`
	// Followed has the first run of each folder that has been beside this note since one was whole.
	// The note has listed every batch and doubt since then, so it can say what a backup of such a
	// folder lacks. A note that knows a lineage only from a mark cannot.
	Followed []uint64 `json:"followed,omitempty"`
	// Aside has the notes that an earlier release displaced, newest first.
	Aside []Displaced `json:"aside,omitempty"`
	// Texts are those that the store keeps for its branch.
	Texts map[string]Text `json:"texts,omitempty"`
	// Flaws is nil in the note of a release that listed none.
	Flaws *Flaws `json:"flaws,omitempty"`
	// Began, unless it is 0, is a second before which the first tip has no batch.
	Began int64 `json:"began,omitempty"`
	// FoundLate is the highest seq at which an earlier folder found a loss. A backup from before then may not know of it.
	FoundLate uint64 `json:"found_late,omitempty"`
	// Ancestry is nil, or a point of the first tip's lineage with all the runs that it holds, of which the tip has only the newest.
	// It changes about once in a run, so it is saved apart.
	Ancestry *lineage.Tip `json:"-"`
	// Seq is the store's, for the folder's birthmark.
	Seq uint64 `json:"-"`
}

// A Displaced is a note that release 4b159d91 set aside for a new folder under another path. It may be of
// another fleet with the same identities, so it binds only once it is shown to be ours. It has no Aside of its own.
type Displaced struct {
	Note
	// Dir is its folder's path. Original is as in repair.Finding.
	Dir      string `json:"dir"`
	Original bool   `json:"original,omitempty"`
}

// HasRun reports whether a note names a run. Every lineage has the root, so that does not count.
func (n Note) HasRun(run uint64) bool {
	has := func(t lineage.Tip) bool { return t.LeadsThrough(lineage.Point{Run: run}) }
	return run > lineage.Root && (slices.Contains(n.Runs, run) || slices.ContainsFunc(n.Tips, has) || has(n.Tip1))
}

// KnownRuns returns the newest runs whose batches the store has, owes or has written off.
func (l *Manifest) KnownRuns() (runs []uint64) {
	add := func(run uint64, most int) {
		if len(runs) < most && !slices.Contains(runs, run) {
			runs = append(runs, run)
		}
	}
	for _, a := range slices.Backward(l.Adopted) {
		add(a.Run, lineage.MaxTips)
	}
	for _, run := range slices.Backward(l.Runs[max(len(l.Runs)-NotedRuns, 0):]) {
		add(run, NotedRuns)
	}
	for i := 0; l.Noted != nil && i < len(l.Noted.Runs); i++ {
		add(l.Noted.Runs[i], NotedRuns)
	}
	if _, end, _ := l.FindRun(lineage.Root); end > 0 {
		add(lineage.Root, NotedRuns)
	}
	return runs
}

func (l *Manifest) HasAnyRun(runs []uint64) bool {
	return slices.ContainsFunc(runs, func(run uint64) bool { return slices.Contains(l.Runs, run) })
}

// JoinNotes returns one note with all that has not been forgiven, and whether it is made of originals.
// The batches that the store lacks of it came after the seq shared.
func (l *Manifest) JoinNotes(notes []Displaced) (all Note, original bool, shared uint64) {
	all.Batches, all.WrittenOff = map[string]uint64{}, map[string]uint64{}
	binds := func(t lineage.Tip) bool { return !l.HasForgiven(t) }
	first := true
	for _, n := range notes {
		Raise(all.WrittenOff, n.WrittenOff)
		if l.HasForgiven(n.Tip1) || len(n.Tips) > 0 && !slices.ContainsFunc(n.Tips, binds) {
			continue
		}
		Raise(all.Batches, n.Batches)
		all.Runs, all.Unheard = append(all.Runs, n.Runs...), append(all.Unheard, n.Unheard...)
		all.Tips, all.Followed = append(all.Tips, n.Tips...), append(all.Followed, n.Followed...)
		// The note is later than the folder. So if both have a batch, it reached the folder first, and
		// its window is right.
		parted := l.sharedWith(n.Tip1)
		if len(n.Tips) > 0 {
			parted = l.sharedWith(n.Tips[0])
		}
		if first {
			first, original, shared = false, true, parted
		}
		original, shared = original && n.Original, min(shared, parted)
	}
	return all, original, shared
}

// Raise gives each producer the higher of its two numbers.
func Raise(to, from map[string]uint64) {
	for producer, number := range from {
		to[producer] = max(to[producer], number)
	}
}

// HasAllOf reports whether the store is proven to have every batch that a tip claims.
func (l *Manifest) HasAllOf(t lineage.Tip) bool {
	for producer, claim := range t.Claims {
		if l.Producers[producer].Batch < claim.Batch || !l.BearsOut(producer, claim) {
			return false
		}
	}
	return true
}

// sharedWith returns a seq that the batches lost from another lineage came after.
func (l *Manifest) sharedWith(t lineage.Tip) uint64 {
	for _, p := range slices.Concat([]lineage.Point{t.Point}, t.Past) {
		if start, end, found := l.FindRun(p.Run); found && p == t.Point && l.Contradicts(t) {
			return LostAfter(t, start)
		} else if found {
			return LostAfter(t, min(p.Seq, end))
		}
	}
	return 0
}
