package store

import "github.com/fernway/treetop/internal/branch/store/manifest"

// Bookmark gives the batch a bookmark. An anonymous batch keeps none.
func (b *Batch) Bookmark(text string) { b.bookmark = text }

func (g *group) noteBookmark(b *Batch) {
	if b.bookmark != "" && b.producer != "" {
		g.addEvent(manifest.Event{Bookmark: &manifest.Bookmark{Producer: b.producer, Text: b.bookmark}})
	}
}

// Bookmark returns the bookmark of a producer's last batch, or "", and the seq of that batch.
func (p *Snapshot) Bookmark(producer string) (text string, seq uint64) {
	last := p.manifest.Producers[producer]
	return last.Bookmark, last.Seq
}
