package store

// Two thirds of writing a copy is reading the snapshot's columns, mostly through the undo log. An import
// waits for a copy at each edge of a window, so with cores to spare those are read ahead of the writer.

import (
	"sync"

	"github.com/fernway/treetop/internal/branch/store/disk"
	"github.com/fernway/treetop/internal/branch/store/rows"
)

// Each of columnReaders goroutines is up to columnsAhead ahead. They take 640 KB.
const columnReaders, columnsAhead = 2, 8

// A columnSource gives a snapshot's columns. It must be closed.
type columnSource struct {
	snapshot *Snapshot
	chunks   int
	// values is nil if they are read ahead.
	values  *disk.Column
	ready   [columnReaders]chan readColumn
	closed  chan struct{}
	readers sync.WaitGroup
}

type readColumn struct {
	values *disk.Column
	err    error
}

// readColumns returns a source for so many counters. If it reads ahead, it must be asked for every chunk of each counter in turn.
func (p *Snapshot) readColumns(counters int, ahead bool) *columnSource {
	s := &columnSource{snapshot: p, chunks: blocksFor(int(p.slots), rows.ChunkSlots), closed: make(chan struct{})}
	if !ahead || s.chunks < columnReaders {
		s.values = new(disk.Column)
		return s
	}
	for reader := range s.ready {
		s.ready[reader] = make(chan readColumn, columnsAhead)
		s.readers.Go(func() {
			ring := make([]disk.Column, columnsAhead+2) // one is being filled, and the caller has one
			for i := reader; i < counters*s.chunks; i += columnReaders {
				values := &ring[i/columnReaders%len(ring)]
				select {
				case s.ready[reader] <- readColumn{values, p.column(i%s.chunks, i/s.chunks, values)}:
				case <-s.closed:
					return
				}
			}
		})
	}
	return s
}

// get returns a column, which is the caller's until its next call.
func (s *columnSource) get(chunk, counter int) (*disk.Column, error) {
	if s.values != nil {
		return s.values, s.snapshot.column(chunk, counter, s.values)
	}
	read := <-s.ready[(counter*s.chunks+chunk)%columnReaders]
	return read.values, read.err
}

func (s *columnSource) close() {
	close(s.closed)
	s.readers.Wait()
}
