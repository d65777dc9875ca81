package ship

import (
	"errors"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fernway/treetop/client"
)

// A replay makes recorded batches again from whichever files now hold their
// bytes. It keeps the files open, so that a run of batches decompresses each once.
type replay struct {
	source   *source
	outbox   *outbox
	series   *series
	parsers  map[uint32]*parser
	counters []string // of the present rules
	// parserFor compiles the rules of an earlier time. It returns nil if the fleet has none of their counters any more.
	parserFor func(Rules) (*parser, error)
}

func (r *replay) close() {
	if r != nil {
		r.series.close()
	}
}

// letGo closes the files if one has been deleted, since the branch may be waiting for its room.
func (r *replay) letGo() {
	if r != nil && r.series != nil && slices.ContainsFunc(r.series.files, func(f *file) bool { return !f.borrowed && deleted(f.disk) != nil }) {
		r.series.close()
		r.series = nil
	}
}

// dropBorrowed forgets the files that the source may close, so that the replay can be kept for another poll.
func (r *replay) dropBorrowed() {
	if r.series != nil {
		r.series.files = slices.DeleteFunc(r.series.files, func(f *file) bool { return f.borrowed })
	}
}

// batch returns a batch just as it was last sent, or client.ErrGone. Only the counters that the branch would refuse are left out.
func (r *replay) batch(number uint64) (*client.Batch, error) {
	e, found, err := r.outbox.lookUp(number)
	if err != nil {
		return nil, err
	} else if !found {
		return nil, client.ErrGone
	}
	p, compiled := r.parsers[e.Rules]
	if !compiled {
		p, err = r.parserFor(r.outbox.Rules[e.Rules])
		if err != nil {
			return nil, err
		}
		r.parsers[e.Rules] = p
	}
	if p == nil {
		return client.NewBatch(r.counters...), nil
	}
	var data []byte
	if e.Size > 0 {
		data, err = r.find(e)
		if err != nil {
			return nil, err
		}
	}
	batch := e.batch(p, data)
	amendments, err := r.outbox.amendments(number)
	for i := 0; i < len(amendments) && err == nil; i++ {
		batch, err = amendments[i].apply(batch)
	}
	return batch, err
}

// batch makes the extent's batch from its bytes.
func (e extent) batch(p *parser, data []byte) *client.Batch {
	batch, _ := p.batch(chunk{data: data, midLine: e.MidLine, statusAt: e.StatusAt})
	if e.Missed {
		batch.MarkPartial(p.Counters...)
	}
	if e.Lacked {
		batch.MarkKeysLeftOutEarlier()
	}
	return batch
}

// find returns an extent's bytes. It reports them gone only after two fresh looks that agree and could read every
// file, since a batch that is reported as lost stays lost.
func (r *replay) find(e extent) ([]byte, error) {
	i := slices.IndexFunc(r.outbox.cursors, func(c *cursor) bool { return c.ID == e.Cursor })
	if i < 0 {
		return nil, client.ErrGone
	}
	c := r.outbox.cursors[i]
	var before []name
	for looks := 0; ; looks++ {
		if r.series != nil {
			unreadable := r.series.unreadable
			for _, f := range r.series.files {
				if err := r.outbox.readHead(f); err != nil || c.Head != nil && !c.beginsLike(f) {
					unreadable = errors.Join(unreadable, err)
					continue
				}
				data, err := f.read(e.Start, e.Size)
				if err == nil && xxh3.Hash(data) == e.Sum {
					return data, nil
				}
				unreadable = errors.Join(unreadable, err)
			}
			if looks >= 2 && slices.Equal(before, r.series.names) {
				if unreadable != nil {
					return nil, fmt.Errorf("its lines may be in a file that must first be repaired or removed: %w", unreadable)
				}
				return nil, client.ErrGone
			}
			before = r.series.names
		}
		r.series.close()
		var err error
		r.series, err = r.source.forReplay().open()
		if err != nil {
			return nil, err
		}
	}
}
