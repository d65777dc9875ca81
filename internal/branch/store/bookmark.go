package store

// A bookmark is a producer's own word for how far in its source a batch reaches. The store keeps that of each producer's
// last batch, so a backup says where it ends. It is logged after its batch: a crash between the two leaves none, never a stale one.
type bookmark struct {
	Producer string `json:"producer"`
	Text     string `json:"text"`
}

// Bookmark gives the batch a bookmark. An anonymous batch keeps none.
func (b *Batch) Bookmark(text string) { b.bookmark = text }

func (g *group) noteBookmark(b *Batch) {
	if b.bookmark != "" && b.producer != "" {
		g.addEvent(event{Bookmark: &bookmark{b.producer, b.bookmark}})
	}
}

func (l *manifest) setBookmark(b *bookmark) {
	if last, known := l.Producers[b.Producer]; known {
		last.Bookmark = b.Text
		l.Producers[b.Producer] = last
	}
}

// Bookmark returns the bookmark of a producer's last batch, or "", and the seq of that batch.
func (p *Snapshot) Bookmark(producer string) (text string, seq uint64) {
	last := p.manifest.Producers[producer]
	return last.Bookmark, last.Seq
}
