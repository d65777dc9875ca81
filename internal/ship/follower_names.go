package ship

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

const (
	compressedEnding = `\.(?:gz|zst|bz2|xz|lz4)`
	countOrDate      = `[._-]\d[\d._:T-]*`
	// date starts with more digits than a port has, or with a year and then a month, a week or a day.
	date = `[._-](?:\d{6}[\d._:T-]*|20[0-6]\d[._-]\d{2,4}(?:[._:T-][\d._:T-]*)?)`
)

// names says where the files of another's log are.
type names struct {
	Log     string   `json:"log"`
	Rotated []string `json:"rotated,omitzero"`
}

// A listed file is one that has a name of the log.
type listed struct {
	path string
	stat
}

// usual matches access.log.1, access.log-20270104 and renamecopy's access.log.tmp; then access.1.log
// and access-20270104.log, but not access-8080.log, which is more likely another server's.
func (n names) usual() *regexp.Regexp {
	base, ending := filepath.Base(n.Log), filepath.Ext(n.Log)
	whole, stem, ext := regexp.QuoteMeta(base), regexp.QuoteMeta(base[:len(base)-len(ending)]), regexp.QuoteMeta(ending)
	return regexp.MustCompile(`^(?:` + whole + `(?:` + countOrDate + `|\.tmp)|` + stem + `(?:\.\d{1,3}|` + date + `)` + ext + `)(?:` + compressedEnding + `)?$`)
}

func (n names) globs() (globs []string) {
	for _, glob := range n.Rotated {
		if !filepath.IsAbs(glob) {
			glob = filepath.Join(filepath.Dir(n.Log), glob)
		}
		globs = append(globs, glob)
	}
	return globs
}

// rotated returns the rotated files, oldest first. The error says which folders could not be read.
func (n names) rotated() ([]listed, error) {
	return listSteadily(func() (paths []string, unlistable error) {
		if len(n.Rotated) == 0 {
			usual := n.usual()
			paths, unlistable = entriesOf(filepath.Dir(n.Log))
			paths = slices.DeleteFunc(paths, func(path string) bool { return !usual.MatchString(filepath.Base(path)) })
		}
		for _, glob := range n.globs() {
			matches, err := expand(glob)
			paths, unlistable = append(paths, matches...), errors.Join(unlistable, err)
		}
		return slices.DeleteFunc(paths, func(path string) bool { return path == n.Log }), unlistable
	})
}

// nearby returns every file that one of the log's may have been renamed to.
func (n names) nearby() []listed {
	all, _ := listSteadily(func() (paths []string, _ error) {
		for _, live := range livePaths(n.Log) {
			entries, _ := entriesOf(filepath.Dir(live))
			paths = append(paths, entries...)
		}
		for _, glob := range n.globs() {
			matches, _ := expand(glob)
			paths = append(paths, matches...)
		}
		return paths, nil
	})
	return all
}

// livePaths returns a path, and its target if it is a link.
func livePaths(live string) []string {
	if _, err := os.Readlink(live); err == nil {
		if target, err := filepath.EvalSymlinks(live); err == nil {
			return []string{live, target}
		}
	}
	return []string{live}
}

var errRotating = errors.New("the log's files keep changing their names")

// listSteadily lists until two listings agree, so that no file is missed between two of its names.
func listSteadily(list func() ([]string, error)) ([]listed, error) {
	var before []listed
	for attempt := range 100 {
		paths, unlistable := list()
		var files []listed
		steady := attempt > 0
		for _, path := range paths {
			if s, err := statPath(path); err == nil && s.regular {
				files = append(files, listed{path, s})
			} else if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
				steady = false
			} else if err != nil {
				unlistable = errors.Join(unlistable, err)
			}
		}
		if steady && slices.EqualFunc(files, before, func(a, b listed) bool { return a.path == b.path && a.identity == b.identity }) {
			// Of two numbered files with one time, the higher number is the older.
			slices.SortFunc(files, func(a, b listed) int {
				return cmp.Or(cmp.Compare(a.Modified, b.Modified), strings.Compare(b.path, a.path))
			})
			return files, unlistable
		}
		before = files
	}
	return nil, errRotating
}

func entriesOf(dir string) (paths []string, _ error) {
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		paths = append(paths, filepath.Join(dir, entry.Name()))
	}
	return paths, unlessAbsent(err)
}

func unlessAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	return err
}

// expand is like filepath.Glob, but also says which folders it could not read. It passes over
// lost+found, which only root can.
func expand(glob string) (matches []string, unlistable error) {
	if !strings.ContainsAny(glob, `*?[\`) {
		if _, err := os.Lstat(glob); err != nil {
			return nil, unlessAbsent(err)
		}
		return []string{glob}, nil
	}
	dirs, unlistable := expand(filepath.Dir(glob))
	for _, dir := range dirs {
		paths, err := entriesOf(dir)
		unlistable = errors.Join(unlistable, err)
		for _, path := range paths {
			if matched, err := filepath.Match(filepath.Base(glob), filepath.Base(path)); err != nil {
				return nil, err
			} else if matched && filepath.Base(path) != "lost+found" {
				matches = append(matches, path)
			}
		}
	}
	return matches, unlistable
}
