package accesslog

import (
	"cmp"
	"maps"
	"sync"
)

// How a line is read depends on the lines before it, but only through a small state, which in most
// logs soon stops changing. So several chunks can be read at once, each from the state before the
// first. A result stands only if the chunks before it did leave that state.

// ReadChunks returns just what calls of read with p and each chunk in turn would, and leaves p as
// they would. It may call read for a chunk twice, and for several at once. p must have no OddHosts,
// and its NginxFormats must not change.
func ReadChunks[T any](p *Parser, chunks [][]byte, read func(*Parser, []byte) T) []T {
	results, forks := make([]T, len(chunks)), make([]*Parser, len(chunks))
	first := 0
	if !p.unsettled.begun && len(chunks) > 0 {
		results[0], first = read(p, chunks[0]), 1 // it shows the layout
	}
	start := p.fork()
	var group sync.WaitGroup
	// Varnish's lines are dated by those before them, so no chunk leaves the state that it found.
	for i := first + 1; i < len(chunks) && !p.remembersVarnish(); i++ {
		forks[i] = p.fork()
		group.Go(func() { results[i] = read(forks[i], chunks[i]) })
	}
	for i := first; i < len(chunks); i++ {
		if i > first {
			group.Wait()
		}
		if forks[i] == nil || !p.join(start, forks[i]) {
			results[i] = read(p, chunks[i])
		}
	}
	return results
}

func (p *Parser) remembersVarnish() bool {
	return !p.varnish.latest.IsZero() || p.varnish.recent != nil
}

// fork returns a parser that would read the next lines as p would, unless p remembersVarnish.
func (p *Parser) fork() *Parser {
	f := p.scout()
	f.Excerpts, f.Upgraded, f.ByVarnish, f.Redacted, f.unsettled = p.Excerpts, p.Upgraded, p.ByVarnish, p.Redacted, p.unsettled
	f.unsettled.backlogs = map[uint32]*backlog{}
	for outline, b := range p.unsettled.backlogs {
		f.unsettled.backlogs[outline] = new(*b)
	}
	return f
}

// join goes on from where a fork has ended, and reports whether it could. start is that fork as it began.
func (p *Parser) join(start, fork *Parser) bool {
	hasSameBacklogs := func(q *Parser) bool {
		return maps.EqualFunc(q.unsettled.backlogs, start.unsettled.backlogs, func(a, b *backlog) bool { return *a == *b })
	}
	if p.Layout != start.Layout || p.remembersVarnish() || fork.remembersVarnish() || !hasSameBacklogs(p) || !hasSameBacklogs(fork) {
		return false
	}
	// No backlog has changed, so all the fork's votes were of clear lines.
	if votes := fork.unsettled.votes - start.unsettled.votes; votes > 0 {
		p.unsettled.votes += votes
		p.unsettled.lastClear = p.unsettled.votes
	}
	p.Layout, p.lastClear = fork.Layout, cmp.Or(fork.lastClear, p.lastClear)
	p.noteNamed(fork.namedSeen, fork.unsettled.lacks)
	return true
}
