package oldlogs

import (
	"cmp"
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// mostFiles are surveyed at once. Each is parsed on several cores, but unpacked on one.
const mostFiles = 8

// readWhole refuses files with lines whose layout is unclear. It reads them to their ends, since a layout
// may change anywhere, and what has been imported cannot be counted again with a flag.
// So that no file need be read again, it learns all else on the way, and refuses files that overlap.
func readWhole(ctx context.Context, files []*file, rules accesslog.Rules, spill *spill) error {
	overlaps := make([]error, len(files))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(runtime.GOMAXPROCS(0), mostFiles))
	for i, f := range files {
		group.Go(func() error {
			o := newOverlap(f, files) // it has an entry for every other file, so only a few exist at once
			err := f.readWhole(ctx, rules, spill, o)
			if err == nil && f.endsInPiece && f.stored.isGuess && f.last < f.written-int64(liveFor/time.Second) {
				f.stored.isLive, f.endsInPiece, f.length, f.to, f.last, o = false, false, 0, unknownLength, 0, newOverlap(f, files)
				err = f.readWhole(ctx, rules, spill, o)
			}
			overlaps[i] = o.check(files)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return cmp.Or(overlaps...)
}

// readWhole sets length, last, lag, kept and damage. No more than that length is read from then on.
func (f *file) readWhole(ctx context.Context, rules accesslog.Rules, spill *spill, o *overlap) error {
	f.countsOthers, f.kept = true, &keptChunks{spill: spill}
	parser, err := f.newParser(rules)
	if err != nil {
		return err
	}
	f.damage = f.parseChunks(ctx, parser, rules.Counters, o.add, func(c *chunk) {
		if c.oldest != 0 {
			f.lag = max(f.lag, c.lag, f.last-c.oldest)
		}
		f.length, f.last = f.length+c.length, max(f.last, c.newest)
		if f.kept != nil && !f.kept.add(c) {
			f.kept = nil
		}
	})
	if f.damage != nil {
		f.length = unknownLength // the import meets the damage, after it has counted the lines before
	}
	f.to = f.length
	if err := parser.Settle(); err != nil {
		return fmt.Errorf("%s: %w", f.path, err)
	}
	return ctx.Err()
}
