package nginx

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"

	crossplane "github.com/nginxinc/nginx-go-crossplane"

	"github.com/fernway/treetop/internal/ship/cache"
)

// parseSettings returns nginx's settings, with all that they include. A file that cannot be read or
// parsed hides no other.
func parseSettings(settings string) (crossplane.Directives, error) {
	var failures []error
	parsed, err := crossplane.Parse(settings, &crossplane.ParseOptions{
		CombineConfigs: true, SkipDirectiveContextCheck: true, SkipDirectiveArgsCheck: true,
		Glob: cache.Glob,
		Open: func(path string) (io.ReadCloser, error) {
			text, err := os.ReadFile(path)
			if err != nil && !slices.ContainsFunc(failures, func(known error) bool { return known.Error() == err.Error() }) {
				failures = append(failures, err)
			}
			return io.NopCloser(strings.NewReader(forCrossplane(string(text)))), nil
		},
	})
	if err != nil {
		return nil, &fs.PathError{Op: "parse", Path: settings, Err: err}
	}
	for _, failure := range parsed.Errors {
		failures = append(failures, &fs.PathError{Op: "parse", Path: failure.File, Err: failure.Error})
	}
	return parsed.Config[0].Parsed, errors.Join(failures...)
}
