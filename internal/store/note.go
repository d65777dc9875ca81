package store

// The note. A folder that has gone back cannot show what it has lost, so the branch writes down
// outside the folder how far the store has got. The committer saves the note after the log, and
// before anything is acknowledged or shown. A note that cannot be saved fails the write.
//
// This file says what goes into the note, and what a store makes of one at its start.
// Package branch keeps the file.

import (
	"maps"
	"slices"

	"github.com/fernway/treetop/internal/anonymous"
	"github.com/fernway/treetop/internal/lineage"
	"github.com/fernway/treetop/internal/repair"
)

// notedRuns is how many runs a note has. A mark of an older one makes a repair wait for producers.
const notedRuns = 64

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
	// Seq is the store's, for the folder's birthmark.
	Seq uint64 `json:"-"`
}

// A Finding is what a branch finds outside its store at a start.
type Finding struct {
	// Note is empty if there is none. Original and Copied are as in repair.Finding.
	Note             Note
	Original, Copied bool
}

// noting is the committer's state for the note.
type noting struct {
	save func(Note) error
	// found is heeded by every group, until one has been written.
	found *Finding
	// lostTips are those of the note that was heeded.
	lostTips []lineage.Tip
	// followed is as in Note.
	followed []uint64
}

// KeepNote has a store that has just been opened owe what it lacks of the last note, and pass each
// later one to save. After ErrDisk that holds all the same, and the next write that succeeds logs it.
func (s *Store) KeepNote(f Finding, save func(Note) error) error {
	return s.alone(func(g *group) {
		c := &g.committer
		c.save, c.found = save, &f
		g.heed()
	})
}

// saveNote saves the note of a manifest whose entries are durable.
func (n *noting) saveNote(l *manifest) error {
	if n.save == nil {
		return nil
	}
	if (!l.behind() || len(n.followed) > 0) && l.RunCount > 0 && !l.hasAnyRun(n.followed) {
		n.followed = append(n.followed[max(len(n.followed)+1-notedRuns, 0):], l.Runs[0])
	}
	note := Note{Note: l.Note(l, l.knownRuns()), Followed: n.followed, Seq: l.Seq}
	if own := l.tip(0); own.Run != 0 {
		note.Tips = append(note.Tips, own)
	}
	// Until the repair is over, only the lost lineages say what the owed batches held.
	for _, t := range n.lostTips {
		if l.behind() && l.hasAdopted(t) && !l.hasForgiven(t) && !l.hasAllOf(t) && len(note.Tips) < lineage.MaxTips {
			note.Tips = append(note.Tips, t)
		}
	}
	return n.save(note)
}

// knownRuns returns the newest runs whose batches the store has, owes or has written off.
func (l *manifest) knownRuns() (runs []uint64) {
	add := func(run uint64, most int) {
		if len(runs) < most && !slices.Contains(runs, run) {
			runs = append(runs, run)
		}
	}
	for _, a := range slices.Backward(l.Adopted) {
		add(a.Run, lineage.MaxTips)
	}
	for _, run := range slices.Backward(l.Runs[max(len(l.Runs)-notedRuns, 0):]) {
		add(run, notedRuns)
	}
	for i := 0; l.Noted != nil && i < len(l.Noted.Runs); i++ {
		add(l.Noted.Runs[i], notedRuns)
	}
	if _, end, _ := l.findRun(lineage.Root); end > 0 {
		add(lineage.Root, notedRuns)
	}
	return runs
}

func (l *manifest) hasAnyRun(runs []uint64) bool {
	return slices.ContainsFunc(runs, func(run uint64) bool { return slices.Contains(l.Runs, run) })
}

// heed logs what the committer's finding shows, if it has one.
func (g *group) heed() {
	l, c := g.manifest, &g.committer
	if c.found == nil {
		return
	}
	f := *c.found
	binds := func(t lineage.Tip) bool { return !l.hasForgiven(t) }
	if l.hasForgiven(f.Note.Tip1) || len(f.Note.Tips) > 0 && !slices.ContainsFunc(f.Note.Tips, binds) {
		f = Finding{Note: Note{Note: repair.Note{WrittenOff: f.Note.WrittenOff}}, Copied: f.Copied}
	}
	// Formats before 5 made an anonymous name at each start, and the store forgets the older ones.
	note, newest := f.Note, anonymous.Newest(l.Producers)
	note.Batches = maps.Clone(note.Batches)
	maps.DeleteFunc(note.Batches, func(name string, _ uint64) bool { return anonymous.Expired(name, newest) })
	change := c.process.Heed(&l.State, l, repair.Finding{
		Note: note.Note, Original: f.Original, Copied: f.Copied, Related: l.hasAnyRun(note.Followed),
		News: slices.ContainsFunc(note.Tips, func(t lineage.Tip) bool { return !l.knows(t) }),
	})
	if f.Original {
		c.followed = note.Followed
	}
	// The note is later than the folder. So if both have a batch, it reached the folder first, and
	// its window is right.
	c.lostTips = slices.DeleteFunc(slices.Clone(note.Tips), l.hasAllOf)
	shared := l.sharedWith(note.Tip1)
	if len(note.Tips) > 0 {
		shared = l.sharedWith(note.Tips[0])
	}
	g.change(change, shared)
	g.owe(note.Batches, c.lostTips, shared)
}

// hasAllOf reports whether the store is proven to have every batch that a tip claims.
func (l *manifest) hasAllOf(t lineage.Tip) bool {
	for producer, claim := range t.Claims {
		if l.Producers[producer].Batch < claim.Batch || !l.BearsOut(producer, claim) {
			return false
		}
	}
	return true
}

// sharedWith returns a seq that the batches lost from another lineage came after.
func (l *manifest) sharedWith(t lineage.Tip) uint64 {
	for _, p := range slices.Concat([]lineage.Point{t.Point}, t.Past) {
		if start, end, found := l.findRun(p.Run); found && p == t.Point && l.contradicts(t) {
			return lostAfter(t, start)
		} else if found {
			return lostAfter(t, min(p.Seq, end))
		}
	}
	return 0
}
