package oldlogs

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// checkLayouts refuses files with lines whose layout is unclear. It reads them to their ends, since
// a layout may change anywhere, and what has been imported cannot be counted again with a flag.
// It notes the time of each file's newest line on the way.
func checkLayouts(ctx context.Context, files []*file, rules accesslog.Rules) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, f := range files {
		group.Go(func() error {
			parser, err := f.newParser(rules)
			if err != nil {
				return err
			}
			// A file that cannot be read to its end is left to the import, which has its own rule for that.
			_ = readChunks(ctx, f, parser, vote, func(_ []byte, _, newest int64) { f.last = max(f.last, newest) })
			if err := parser.Settle(); err != nil {
				return fmt.Errorf("%s: %w", f.path, err)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// vote reads lines for what they show of their layout, and returns the time of the newest.
func vote(parser *accesslog.Parser, text []byte) (newest int64) {
	now := time.Now()
	for r := range parser.Records(text) {
		newest = max(newest, timeOf(r, now))
	}
	return newest
}
