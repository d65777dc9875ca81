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
	"github.com/fernway/treetop/internal/branch/store/manifest"
	"github.com/fernway/treetop/internal/core/anonymous"
	"github.com/fernway/treetop/internal/core/lineage"
)

// A Finding is what a branch finds outside its store at a start.
type Finding struct {
	// Note is empty if there is none. Original and Copied are as in repair.Finding.
	Note             manifest.Note
	Original, Copied bool
	// Dir is the folder's path, and NoteDir the one that the note was written for.
	Dir, NoteDir string
	// Ready, if set, says why no note can be saved now. Nothing is then logged, so a restart finds no refused batch.
	Ready func() error
}

// noting is the committer's state for the note.
type noting struct {
	save  func(manifest.Note) error
	ready func() error
	// found has the notes that every group heeds, until one has been written. copied is the finding's.
	found  []manifest.Displaced
	copied bool
	// aside is as in Note.
	aside []manifest.Displaced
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
func (s *Store) KeepNote(f Finding, save func(manifest.Note) error) error {
	// A tip that holds more has been given the ancestry already, by an earlier start in this repair.
	if a, tips := f.Note.Ancestry, f.Note.Tips; a != nil && len(tips) > 0 && tips[0].LeadsThrough(a.Point) && len(tips[0].Held) < len(a.Held) {
		f.Note.Tips = slices.Clone(tips)
		f.Note.Tips[0].Held = slices.Concat(tips[0].Held, a.Held)
	}
	return s.alone(func(g *group) {
		l, c := g.manifest, &g.committer
		notes := append([]manifest.Displaced{{Note: f.Note, Dir: f.NoteDir, Original: true}}, f.Note.Aside...)
		for i := range notes {
			notes[i].Aside, notes[i].Original = nil, notes[i].Original && f.Original
		}
		n := binding(notes, func(d manifest.Displaced) bool { return d.Dir == f.Dir || slices.ContainsFunc(l.Runs, d.HasRun) })
		n = max(n, 1)
		c.save, c.ready, c.copied = save, f.Ready, f.Copied
		c.found, c.aside = notes[:n], notes[n:]
		g.applyNotes()
	})
}

// recallNotes heeds the notes that were set aside, if a mark's tips show that they are this fleet's.
func (g *group) recallNotes(tips []lineage.Tip) {
	l, c := g.manifest, &g.committer
	n := binding(c.aside, func(d manifest.Displaced) bool {
		return slices.ContainsFunc(tips, func(t lineage.Tip) bool { return d.HasRun(t.Run) })
	})
	if n > 0 {
		found := slices.Concat(c.found, c.aside[:n])
		// All that came after those notes is in this folder, so together they list everything.
		found[0].Batches = manifest.CloneMap(found[0].Batches)
		manifest.Raise(found[0].Batches, maps.Collect(l.Batches()))
		c.found, c.aside = found, c.aside[n:]
		g.applyNotes()
	}
}

// binding returns how many of the newest notes bind: the oldest that is ours, and all that came after it.
func binding(notes []manifest.Displaced, ours func(manifest.Displaced) bool) int {
	n := len(notes)
	for n > 0 && !ours(notes[n-1]) {
		n--
	}
	return n
}

// saveNote saves the note of a manifest whose entries are durable.
func (n *noting) saveNote(l *manifest.Manifest) error {
	if n.save == nil {
		return nil
	}
	if (!l.Behind() || len(n.followed) > 0) && l.RunCount > 0 && !l.HasAnyRun(n.followed) {
		n.followed = append(n.followed[max(len(n.followed)+1-manifest.NotedRuns, 0):], l.Runs[0])
	}
	note := manifest.Note{Note: l.Note(l, l.KnownRuns()), Followed: n.followed, FoundLate: n.foundLate, Aside: n.aside, Seq: l.Seq}
	if own := l.Tip(0); own.Run != 0 {
		own.Held = l.Held(own, manifest.NotedRuns)
		note.Ancestry, note.Began = n.ancestryOf(l, own), l.Began()
		note.Tips = append(note.Tips, own)
	}
	note.Texts, note.Flaws = l.Texts, new(l.Flaws())
	// Until the repair is over, only the lost lineages say what the owed batches held.
	for _, t := range n.lostTips {
		if l.Behind() && l.HasAdopted(t) && !l.HasForgiven(t) && !l.HasAllOf(t) && len(note.Tips) < lineage.MaxTips {
			note.Tips = append(note.Tips, t)
		}
	}
	return n.save(note)
}

// applyNotes logs what the committer's notes show, if it has found any.
func (g *group) applyNotes() {
	l, c := g.manifest, &g.committer
	if len(c.found) == 0 {
		return
	}
	note, original, shared := l.JoinNotes(c.found)
	for _, found := range c.found {
		g.keepNewer(l.TextsOf(found.Note))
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
	news := slices.ContainsFunc(note.Tips, func(t lineage.Tip) bool { return !l.Knows(t) })
	// A folder that has never had a batch is the start of any lineage, as a new disk is.
	related := l.HasAnyRun(note.Followed) || l.Seq == 0 && len(note.Followed) > 0
	change := c.process.ChangeFor(&l.State, l, repair.Finding{
		Note: note.Note, Original: original, Copied: c.copied, Related: related, News: news,
	})
	if original {
		c.followed = note.Followed
	}
	c.lostTips = slices.DeleteFunc(slices.Clone(note.Tips), l.HasAllOf)
	if !change.Empty() {
		g.addEvent(manifest.Event{Change: change, OweAfter: shared, Whole: change.Explained && !news})
	}
	g.owe(note.Batches, c.lostTips, shared)
}
