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

	"github.com/fernway/treetop/internal/branch/repair"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/lineage"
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

// A Finding is what a branch finds outside its store at a start.
type Finding struct {
	// Note is empty if there is none. Original and Copied are as in repair.Finding.
	Note             Note
	Original, Copied bool
	// Dir is the folder's path, and NoteDir the one that the note was written for.
	Dir, NoteDir string
	// Ready, if set, says why no note can be saved now. Nothing is then logged, so a restart finds no refused batch.
	Ready func() error
}

// noting is the committer's state for the note.
type noting struct {
	save  func(Note) error
	ready func() error
	// found has the notes that every group heeds, until one has been written. copied is the finding's.
	found  []Displaced
	copied bool
	// aside is as in Note.
	aside []Displaced
	// lostTips are those of the note that was heeded.
	lostTips []lineage.Tip
	// These two are as in Note.
	followed  []uint64
	foundLate uint64
	// ancestry is that of the last note, and was made for ancestryKey.
	ancestry    *lineage.Tip
	ancestryKey ancestryKey
}

// KeepNote has a store that has just been opened owe what it lacks of the last note, and pass each
// later one to save. After ErrDisk that holds all the same, and the next write that succeeds logs it.
//
// The last note binds any folder under any path, since an empty one may be a mistake.
func (s *Store) KeepNote(f Finding, save func(Note) error) error {
	// A tip that holds more has been given the ancestry already, by an earlier start in this repair.
	if a, tips := f.Note.Ancestry, f.Note.Tips; a != nil && len(tips) > 0 && tips[0].LeadsThrough(a.Point) && len(tips[0].Held) < len(a.Held) {
		f.Note.Tips = slices.Clone(tips)
		f.Note.Tips[0].Held = slices.Concat(tips[0].Held, a.Held)
	}
	return s.alone(func(g *group) {
		l, c := g.manifest, &g.committer
		notes := append([]Displaced{{f.Note, f.NoteDir, true}}, f.Note.Aside...)
		for i := range notes {
			notes[i].Aside, notes[i].Original = nil, notes[i].Original && f.Original
		}
		n := binding(notes, func(d Displaced) bool { return d.Dir == f.Dir || slices.ContainsFunc(l.Runs, d.hasRun) })
		n = max(n, 1)
		c.save, c.ready, c.copied = save, f.Ready, f.Copied
		c.found, c.aside = notes[:n], notes[n:]
		g.heed()
	})
}

// recallNotes heeds the notes that were set aside, if a mark's tips show that they are this fleet's.
func (g *group) recallNotes(tips []lineage.Tip) {
	l, c := g.manifest, &g.committer
	n := binding(c.aside, func(d Displaced) bool {
		return slices.ContainsFunc(tips, func(t lineage.Tip) bool { return d.hasRun(t.Run) })
	})
	if n > 0 {
		found := slices.Concat(c.found, c.aside[:n])
		// All that came after those notes is in this folder, so together they list everything.
		found[0].Batches = cloneMap(found[0].Batches)
		raise(found[0].Batches, maps.Collect(l.Batches()))
		c.found, c.aside = found, c.aside[n:]
		g.heed()
	}
}

// binding returns how many of the newest notes bind: the oldest that is ours, and all that came after it.
func binding(notes []Displaced, ours func(Displaced) bool) int {
	n := len(notes)
	for n > 0 && !ours(notes[n-1]) {
		n--
	}
	return n
}

// hasRun reports whether a note names a run. Every lineage has the root, so that does not count.
func (n Note) hasRun(run uint64) bool {
	has := func(t lineage.Tip) bool { return t.LeadsThrough(lineage.Point{Run: run}) }
	return run > lineage.Root && (slices.Contains(n.Runs, run) || slices.ContainsFunc(n.Tips, has) || has(n.Tip1))
}

// saveNote saves the note of a manifest whose entries are durable.
func (n *noting) saveNote(l *manifest) error {
	if n.save == nil {
		return nil
	}
	if (!l.behind() || len(n.followed) > 0) && l.RunCount > 0 && !l.hasAnyRun(n.followed) {
		n.followed = append(n.followed[max(len(n.followed)+1-notedRuns, 0):], l.Runs[0])
	}
	note := Note{Note: l.Note(l, l.knownRuns()), Followed: n.followed, FoundLate: n.foundLate, Aside: n.aside, Seq: l.Seq}
	if own := l.tip(0); own.Run != 0 {
		own.Held = l.held(own, notedRuns)
		note.Ancestry, note.Began = n.ancestryOf(l, own), l.began()
		note.Tips = append(note.Tips, own)
	}
	note.Texts, note.Flaws = l.Texts, new(l.flaws())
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

// joinNotes returns one note with all that has not been forgiven, and whether it is made of originals.
// The batches that the store lacks of it came after the seq shared.
func (l *manifest) joinNotes(notes []Displaced) (all Note, original bool, shared uint64) {
	all.Batches, all.WrittenOff = map[string]uint64{}, map[string]uint64{}
	binds := func(t lineage.Tip) bool { return !l.hasForgiven(t) }
	first := true
	for _, n := range notes {
		raise(all.WrittenOff, n.WrittenOff)
		if l.hasForgiven(n.Tip1) || len(n.Tips) > 0 && !slices.ContainsFunc(n.Tips, binds) {
			continue
		}
		raise(all.Batches, n.Batches)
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

// raise gives each producer the higher of its two numbers.
func raise(to, from map[string]uint64) {
	for producer, number := range from {
		to[producer] = max(to[producer], number)
	}
}

// heed logs what the committer's notes show, if it has found any.
func (g *group) heed() {
	l, c := g.manifest, &g.committer
	if len(c.found) == 0 {
		return
	}
	note, original, shared := l.joinNotes(c.found)
	for _, found := range c.found {
		g.keepNewer(l.textsOf(found.Note))
		g.inherit(found.Note)
		c.foundLate = max(c.foundLate, found.FoundLate)
		for _, t := range found.Tips {
			for _, lost := range t.Losses {
				c.foundLate = max(c.foundLate, lost.Found)
			}
		}
	}
	// Formats before 5 made an anonymous name at each start, and the store forgets the older ones.
	newest := anonymous.Newest(l.Producers)
	maps.DeleteFunc(note.Batches, func(name string, _ uint64) bool { return anonymous.Expired(name, newest) })
	news := slices.ContainsFunc(note.Tips, func(t lineage.Tip) bool { return !l.knows(t) })
	change := c.process.Heed(&l.State, l, repair.Finding{
		Note: note.Note, Original: original, Copied: c.copied, Related: l.hasAnyRun(note.Followed), News: news,
	})
	if original {
		c.followed = note.Followed
	}
	c.lostTips = slices.DeleteFunc(slices.Clone(note.Tips), l.hasAllOf)
	if !change.Empty() {
		g.addEvent(event{Change: change, OweAfter: shared, Whole: change.Explained && !news})
	}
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
