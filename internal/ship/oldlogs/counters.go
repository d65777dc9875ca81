package oldlogs

import (
	"context"
	"slices"

	"github.com/fernway/treetop/internal/ship/accesslog"
)

// CountersIn returns the rules' counters, less those that the logs say nothing of, as a log with no
// cache status says nothing of misses. It goes by the first requests of each file.
func CountersIn(ctx context.Context, paths []string, rules accesslog.Rules) []string {
	counted, unknown := map[string]bool{}, map[string]bool{}
	for _, path := range paths {
		f, err := newFile(path)
		if err != nil {
			continue
		}
		parser, err := f.newParser(rules)
		if err != nil {
			continue
		}
		chunks := 0
		// The import itself says what is wrong with a file.
		_ = f.chunks(ctx, func(text []byte, _ int64) (enough error) {
			for r := range parser.Records(text) {
				for i, value := range r.Values {
					name := rules.Counters[i]
					counted[name] = counted[name] || value > 0
					unknown[name] = unknown[name] || slices.Contains(r.Unknown, name)
					enough = errEnough
				}
			}
			chunks++
			if chunks == surveyChunks {
				return errEnough
			}
			return enough
		})
	}
	return slices.DeleteFunc(slices.Clone(rules.Counters), func(name string) bool { return unknown[name] && !counted[name] })
}
