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
			_ = f.chunks(ctx, func(text []byte, _ int64) error {
				for range parser.Records(text) {
				}
				return nil
			})
			if err := parser.Settle(); err != nil {
				return fmt.Errorf("%s: %w", f.path, err)
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}
