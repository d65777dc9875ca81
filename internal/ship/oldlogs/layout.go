package oldlogs

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// checkLayouts refuses files with lines whose layout is unclear. It reads them to their ends, since
// a layout may change anywhere, and what has been imported cannot be counted again with a flag.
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
			_ = readChunks(ctx, f, parser, vote, func([]byte, int64, struct{}) {})
			if err := parser.Settle(); err != nil {
				return fmt.Errorf("%s: %w", f.path, err)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

// vote reads lines only for what they show of their layout.
func vote(parser *accesslog.Parser, text []byte) (_ struct{}) {
	for range parser.Records(text) {
	}
	return
}
