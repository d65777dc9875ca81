package setup

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	crossplane "github.com/nginxinc/nginx-go-crossplane"
	"golang.org/x/sys/unix"
)

// parseNginx returns nginx's settings, with all that they include. A file that cannot be read or
// parsed hides no other, and has an fs.PathError among the joined errors.
func parseNginx(settings string) (crossplane.Directives, error) {
	top, _, err := readNginx(settings)
	return top, err
}

// readNginx is parseNginx, and also returns each file that it tried and each glob that it followed.
func readNginx(settings string) (_ crossplane.Directives, sources []string, _ error) {
	var failures []error
	parsed, err := crossplane.Parse(settings, &crossplane.ParseOptions{
		CombineConfigs: true, SkipDirectiveContextCheck: true, SkipDirectiveArgsCheck: true,
		Glob: func(pattern string) ([]string, error) {
			sources = append(sources, pattern)
			if err := unlisted(pattern); err != nil {
				failures = append(failures, err)
			}
			return glob(pattern)
		},
		Open: func(path string) (io.ReadCloser, error) {
			sources = append(sources, path)
			text, err := os.ReadFile(path)
			if err != nil && !slices.ContainsFunc(failures, func(known error) bool { return known.Error() == err.Error() }) {
				failures = append(failures, err)
			}
			return io.NopCloser(strings.NewReader(forCrossplane(string(text)))), nil
		},
	})
	if err != nil {
		return nil, sources, &fs.PathError{Op: "parse", Path: settings, Err: err}
	}
	for _, failure := range parsed.Errors {
		failures = append(failures, &fs.PathError{Op: "parse", Path: failure.File, Err: failure.Error})
	}
	return parsed.Config[0].Parsed, sources, errors.Join(failures...)
}

// glob is the C library's, which the caches use: no wildcard matches the dot that starts a name.
func glob(pattern string) ([]string, error) {
	paths, err := filepath.Glob(pattern)
	dots := strings.Count("/"+filepath.Clean(pattern), "/.")
	return slices.DeleteFunc(paths, func(path string) bool { return strings.Count("/"+filepath.Clean(path), "/.") > dots }), err
}

// unreadIn returns the files that an error of a parser of settings is about.
func unreadIn(err error) (files []*fs.PathError) {
	var file *fs.PathError
	if joined, ok := err.(interface{ Unwrap() []error }); ok {
		for _, inner := range joined.Unwrap() {
			files = append(files, unreadIn(inner)...)
		}
	} else if errors.As(err, &file) {
		files = append(files, file)
	}
	return files
}

// changedAt returns when a file was last written, moved or linked into place, or zero.
func changedAt(path string) time.Time {
	var name unix.Stat_t
	info, err := os.Stat(path)
	if err != nil || unix.Lstat(path, &name) != nil {
		return time.Time{}
	}
	return time.Unix(0, max(info.ModTime().UnixNano(), name.Ctim.Nano()))
}
