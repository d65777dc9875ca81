package setup

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	crossplane "github.com/nginxinc/nginx-go-crossplane"
)

// parseNginx returns nginx's settings, with all that they include. A file that cannot be read or
// parsed hides no other.
func parseNginx(settings string) (crossplane.Directives, error) {
	var failures []error
	parsed, err := crossplane.Parse(settings, &crossplane.ParseOptions{
		CombineConfigs: true, SkipDirectiveContextCheck: true, SkipDirectiveArgsCheck: true,
		Glob: glob,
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

// glob is the C library's, which the caches use: no wildcard matches the dot that starts a name.
func glob(pattern string) ([]string, error) {
	paths, err := filepath.Glob(pattern)
	dots := strings.Count("/"+filepath.Clean(pattern), "/.")
	return slices.DeleteFunc(paths, func(path string) bool { return strings.Count("/"+filepath.Clean(path), "/.") > dots }), err
}
