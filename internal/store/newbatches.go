package store

// New batches under lost numbers, when both have the same contents.
//
// A claim's digest cannot tell those from a replay. But a batch that its producer called new has been sent to no other disk
// before. If another history has a batch of that number, it is therefore another batch, or a later replay of this one.
// A replay elsewhere comes only after this process has ended, so the record is kept in memory, and a start forgets it.
//
// After a start it takes the other history's word as well. A batch is new only once, so if two runs have each taken a batch
// of one number as new, those are two batches. The log therefore has each batch's origin, and a claim has that of its last,
// with the first number that has it, and a few origins before that.
// A retry that follows a new batch in the same run has that origin too. Of two runs that each give a number an origin,
// the later has then still taken a new batch under a number that was used before.
//
// A process that is reverted with its memory repeats its run. So each new batch also gets a random tag, and a claim has that of its last.
// Two tags for one number are two batches. Tags are kept only in memory, and so decide only what an event then logs.

import (
	"cmp"
	"encoding/base64"
	"encoding/binary"
	"slices"

	"github.com/fernway/treetop/internal/lineage"
)

// mostTagged is how many producers a store may have if its claims are to have tags and earlier origins.
// Those of thousands would make a reply longer than a coordinator takes.
const mostTagged = 256

// An origin holds for a producer's batches from one number on. Run is as lineage.Claim's Origin.
type origin struct {
	From uint64 `json:"from"`
	Run  uint32 `json:"run,omitempty"`
}

type originChange struct {
	Producer string `json:"producer"`
	origin
}

// originOf returns the origin of a batch that the store has, or 0.
func (l *manifest) originOf(producer string, number uint64) uint32 {
	return l.originAt(producer, number).Run
}

// originAt returns the entry that holds for a batch. Its From is 0 if there is none.
func (l *manifest) originAt(producer string, number uint64) origin {
	for _, o := range slices.Backward(l.Origins[producer]) {
		if o.From <= number {
			return o
		}
	}
	return origin{}
}

// originClaim returns a claim's Origin and OriginFrom.
func (l *manifest) originClaim(producer string, number uint64) (run uint32, from uint64) {
	o := l.originAt(producer, number)
	if o.Run == 0 || o.From == number {
		return o.Run, 0
	}
	return o.Run, o.From
}

// earlierClaim returns a claim's Earlier. For each origin but the last batch's, newest first and as far as there is room,
// that is two uvarints, for how far its last batch and its first are before the claim's, and the run in 4 bytes.
func (l *manifest) earlierClaim(producer string, number uint64) string {
	var raw []byte
	last := number
	for _, o := range slices.Backward(l.Origins[producer]) {
		if o.From > last {
			continue
		}
		if last < number && o.Run != 0 {
			more := binary.AppendUvarint(binary.AppendUvarint(raw, number-last), number-o.From)
			more = binary.LittleEndian.AppendUint32(more, o.Run)
			if len(more) > lineage.MaxEarlierBytes {
				break
			}
			raw = more
		}
		last = o.From - 1
	}
	return base64.RawStdEncoding.EncodeToString(raw)
}

// addOrigin forgets the origins of batches that no longer have digests, since no claim of those is borne out.
func (l *manifest) addOrigin(c *originChange) {
	kept, last := l.Origins[c.Producer], l.Producers[c.Producer]
	for len(kept) > 1 && kept[1].From+uint64(len(last.Sums)) <= last.Batch {
		kept = kept[1:]
	}
	l.Origins = cloneMap(l.Origins)
	l.Origins[c.Producer] = append(slices.Clip(kept), c.origin)
}

// noteOrigin logs the origin of a batch that is about to be logged. If a crash comes between them, the next batch corrects it.
func (g *group) noteOrigin(b *Batch) {
	l := g.manifest
	var run uint32
	own, before := uint32(l.Runs.last()), l.originOf(b.producer, b.number-1)
	switch {
	case b.producer == "":
		return
	case b.Len() == 0:
		run = before
	case b.isNew:
		run = own
	case before == own && !g.committer.skipped[b.producer]: // after a gap it may be a replay to a process that was reverted
		run = own
	}
	if run != l.originOf(b.producer, b.number) {
		g.addEvent(event{Origin: &originChange{b.producer, origin{b.number, run}}})
	}
}

// hasOtherOrigin reports whether the store and a claim's history each took one of the claim's last batches as new.
func (l *manifest) hasOtherOrigin(producer string, c lineage.Claim) bool {
	raw, _ := base64.RawStdEncoding.DecodeString(c.Earlier) // what is malformed claims nothing
	for d := (decoder{rest: raw}); len(d.rest) > 0; {
		toLast, toFirst := d.uvarint(), d.uvarint()
		if len(d.rest) < 4 || max(toLast, toFirst) >= c.Batch {
			break
		}
		if l.hasOriginBut(binary.LittleEndian.Uint32(d.rest), producer, c.Batch-toFirst, c.Batch-toLast) {
			return true
		}
		d.rest = d.rest[4:]
	}
	return l.hasOriginBut(c.Origin, producer, cmp.Or(c.OriginFrom, c.Batch), c.Batch)
}

// hasOriginBut reports whether one of the batches from first to last has a known origin that is not run.
func (l *manifest) hasOriginBut(run uint32, producer string, first, last uint64) bool {
	for _, o := range slices.Backward(l.Origins[producer]) {
		if run == 0 || last < first {
			break
		}
		if o.From <= last {
			if o.Run != 0 && o.Run != run {
				return true
			}
			last = o.From - 1
		}
	}
	return false
}

// noteNew records a batch that is being applied. An empty one can hide only another that is empty.
func (g *group) noteNew(b *Batch) {
	c := &g.committer
	if !b.isNew || b.producer == "" || b.Len() == 0 || c.firstNew[b.producer] != 0 {
		return
	}
	if c.firstNew == nil {
		c.firstNew = map[string]uint64{}
	}
	c.firstNew[b.producer] = b.number
}

// noteTag gives a tag to a batch that has just been added, given the producer's tags from before it.
func (g *group) noteTag(b *Batch, tags series[uint32]) {
	var tag uint32
	switch {
	case b.producer == "":
		return
	case b.Len() == 0:
		tag = tags.last()
	case b.isNew:
		tag = uint32(randomID())
	}
	if p := g.manifest.Producers[b.producer]; tag != 0 || len(tags) > 0 {
		p.tags = tags.add(tag, len(p.Sums))
		g.manifest.Producers[b.producer] = p
	}
}

// publishTags copies the group's tags to the store's manifest, which has just taken its entries and is unpublished.
func (g *group) publishTags() {
	for _, b := range g.batches {
		if tags := g.manifest.Producers[b.producer].tags; len(tags) > 0 {
			p := g.Store.manifest.Producers[b.producer]
			p.tags = tags
			g.Store.manifest.Producers[b.producer] = p
		}
	}
}

// hasOtherTag reports whether this process and a claim's each took the claim's last batch as new.
func (p progress) hasOtherTag(c lineage.Claim) bool {
	tag, _ := p.tags.back(p.Batch - c.Batch)
	return c.Batch <= p.Batch && tag != 0 && c.Tag != 0 && tag != c.Tag
}

// reusedNumbersOf reports whether this process has taken a new batch under a number that another history has used.
// Only tags can tell if that history has one of the process's runs, since the two may then share the batch.
func (g *group) reusedNumbersOf(t lineage.Tip) bool {
	own := func(p lineage.Point) bool { return slices.Contains(g.committer.runs, p.Run) }
	if own(t.Point) || slices.ContainsFunc(t.Past, own) {
		for producer, claim := range t.Claims {
			if g.manifest.Producers[producer].hasOtherTag(claim) {
				return true
			}
		}
		return false
	}
	for producer, first := range g.committer.firstNew {
		if first <= t.Claims[producer].Batch {
			return true
		}
	}
	return false
}
