package ship

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// keptOpenFor is how long a file that was once live stays open after it has stopped growing.
const keptOpenFor = time.Minute

// mostKeptEmpty is how many of the rotated files that have no requests stay open.
const mostKeptEmpty = 16

const (
	compressedEnding = `\.(?:gz|zst|bz2|xz|lz4)`
	countOrDate      = `[._-]\d[\d._:T-]*`
	// date starts with more digits than a port has, or with a year and then a month, a week or a day.
	date = `[._-](?:\d{6}[\d._:T-]*|20[0-6]\d[._-]\d{2,4}(?:[._:T-][\d._:T-]*)?)`
)

var compressedName = regexp.MustCompile(`^(.*)` + compressedEnding + `$`)

// A source is a log, wherever rotation has put its parts. Names say only which files to look at:
// what a file holds is told from its content.
type source struct {
	live string
	// The rotated files are those that match a glob or, if there is none, those beside live whose names match usual.
	globs []string
	usual *regexp.Regexp
	// everRead also matches the other names that earlier builds read, whose batches a replay may need.
	everRead *regexp.Regexp
	// numbered matches the names that have a count and no date, with any endings.
	numbered *regexp.Regexp
	// kept holds open the files that were lately live, so that their last lines can be read even if rotation deletes them.
	kept map[fileID]*keptFile
}

type fileID struct{ device, inode uint64 }

func idOf(info fs.FileInfo) fileID {
	stat := info.Sys().(*syscall.Stat_t)
	return fileID{uint64(stat.Dev), stat.Ino}
}

type keptFile struct {
	disk  *os.File
	size  int64
	until time.Time
	// modified is its time at the last look that renewed until.
	modified int64
	wasLive  bool
}

// A name is one file of a log, as a folder lists it.
type name struct {
	path string
	id   fileID
	live bool
}

func newSource(live string, globs []string) *source {
	base, ending := filepath.Base(live), filepath.Ext(live)
	whole, stem, ext := regexp.QuoteMeta(base), regexp.QuoteMeta(base[:len(base)-len(ending)]), regexp.QuoteMeta(ending)
	// access.log.1, access.log-20270104 and renamecopy's access.log.tmp; then access.1.log and
	// access-20270104.log, but not access-8080.log or access-8080.1.log, which are more likely another server's.
	names := func(date string) *regexp.Regexp {
		return regexp.MustCompile(`^(?:` + whole + `(?:` + countOrDate + `|\.tmp)|` + stem + `(?:\.\d{1,3}|` + date + `)` + ext + `)(?:` + compressedEnding + `)?$`)
	}
	numbered := regexp.MustCompile(`^(?:` + whole + `|` + stem + `)\.(\d{1,3})(?:\.[A-Za-z]\w*)*$`)
	return &source{live: live, globs: globs, usual: names(date), everRead: names(`[._-]\d{4}[\d._:T-]{2,}`), numbered: numbered, kept: map[fileID]*keptFile{}}
}

// forReplay returns a view of src that lists every file that a batch may have been made from.
func (src *source) forReplay() *source {
	wider := *src
	wider.usual = src.everRead
	return &wider
}

// mayBeRotated reports whether a file of this name, in whichever folder, may be a rotated one.
func (src *source) mayBeRotated(base string) bool {
	if len(src.globs) == 0 {
		return src.usual.MatchString(base)
	}
	return slices.ContainsFunc(src.globs, func(glob string) bool {
		matches, _ := filepath.Match(filepath.Base(glob), base) // rotatedPaths reports a bad glob
		return matches
	})
}

func (src *source) close() {
	for _, k := range src.kept {
		k.disk.Close()
	}
}

// list returns the live file, if there is one, and then the rotated ones. A file with several names is listed once.
//
// It looks in the order in which rotation moves a file, and returns errRotating if one moves on before it
// has been looked at, so that none is missed between two of its names.
//
// unlistable says which of the globs' folders could not be read. That does not hold up the other files.
func (src *source) list() (names []name, unlistable, err error) {
	listed := map[fileID]bool{}
	add := func(path string, live bool) error {
		info, err := os.Stat(path)
		switch {
		case errors.Is(err, fs.ErrNotExist):
			if link, err := os.Lstat(path); !live && (err != nil || link.Mode()&fs.ModeSymlink == 0) {
				return errRotating
			}
		case err == nil && !live && info.IsDir():
		case err != nil || !info.Mode().IsRegular():
			return cmp.Or(err, fmt.Errorf("%s is not a regular file", path))
		case !listed[idOf(info)]:
			names, listed[idOf(info)] = append(names, name{path, idOf(info), live}), true
		}
		return nil
	}
	if err := add(src.live, true); err != nil {
		return nil, nil, err
	}
	paths, unlistable, err := src.rotatedPaths()
	if err != nil {
		return nil, nil, err
	}
	for _, path := range paths {
		if err := add(path, false); err != nil {
			return nil, nil, err
		}
	}
	return names, unlistable, nil
}

func (src *source) rotatedPaths() (paths []string, unlistable, err error) {
	dir := filepath.Dir(src.live)
	for _, glob := range src.globs {
		if !filepath.IsAbs(glob) {
			glob = filepath.Join(dir, glob)
		}
		if _, err := filepath.Match(glob, ""); err != nil {
			return nil, nil, err
		}
		matches, err := expand(glob)
		paths, unlistable = append(paths, matches...), errors.Join(unlistable, err)
	}
	if len(src.globs) > 0 {
		return paths, unlistable, nil
	}
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if src.usual.MatchString(entry.Name()) {
			paths = append(paths, filepath.Join(dir, entry.Name()))
		}
	}
	return paths, nil, err
}

// expand is like filepath.Glob, but also says which folders it could not read. It passes over lost+found, which only root can.
func expand(glob string) (matches []string, unlistable error) {
	unlessAbsent := func(err error) error {
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			return nil
		}
		return err
	}
	if !strings.ContainsAny(glob, `*?[\`) {
		if _, err := os.Lstat(glob); err != nil {
			return nil, unlessAbsent(err)
		}
		return []string{glob}, nil
	}
	dirs, unlistable := expand(filepath.Dir(glob))
	for _, dir := range dirs {
		entries, err := os.ReadDir(dir)
		unlistable = errors.Join(unlistable, unlessAbsent(err))
		for _, entry := range entries {
			if matched, err := filepath.Match(filepath.Base(glob), entry.Name()); err != nil {
				return nil, err
			} else if matched && entry.Name() != "lost+found" {
				matches = append(matches, filepath.Join(dir, entry.Name()))
			}
		}
	}
	return matches, unlistable
}

// A series is the files of one log at one moment, open. The live file is first.
type series struct {
	names []name
	files []*file
	// unreadable says why some names have no file, or some folders no names.
	unreadable error
}

// open opens every file, and reads the heads of those that are not compressed. It reads the live
// one first: if that has been truncated, then its copy is complete.
func (src *source) open() (*series, error) {
	names, unlistable, err := src.list()
	if err != nil {
		return nil, err
	}
	if len(names) == 0 && len(src.kept) == 0 {
		return nil, cmp.Or(unlistable, fmt.Errorf("there is no file %s", src.live))
	}
	s := &series{names: names, unreadable: unlistable}
	for _, n := range names {
		f, err := open(n)
		if err == nil {
			err = s.add(f)
		}
		if errors.Is(err, errRotating) {
			s.close()
			return nil, err
		}
		s.unreadable = errors.Join(s.unreadable, err)
	}
	// The live file is taken for a log whatever it holds, but rotation may have moved it and begun to shred it since it was opened.
	if live := s.live(); live != nil && (live.binary || live.garbled) {
		if info, err := os.Stat(src.live); err != nil || idOf(info) != live.id {
			s.close()
			return nil, errRotating
		}
	}
	for id, k := range src.kept {
		if !slices.ContainsFunc(names, func(n name) bool { return n.id == id }) {
			_ = s.add(&file{name: name{path: k.disk.Name(), id: id}, disk: k.disk, unlisted: true, borrowed: true}) // nothing can be done about a deleted file that cannot be read
		}
	}
	return s, nil
}

// add takes a file into the series, or closes it.
func (s *series) add(f *file) (err error) {
	// While a file is being compressed it is there twice, and only the plain one is whole. Its name sorts first.
	var plain *file
	if m := compressedName.FindStringSubmatch(f.path); m != nil {
		if i := slices.IndexFunc(s.files, func(other *file) bool { return other.path == m[1] }); i >= 0 {
			plain = s.files[i]
		}
	}
	if plain != nil || !f.compressed() {
		err = f.readHead()
	}
	if plain != nil && len(plain.head) > 0 && (err != nil || f.binary || agree(f.head, plain.head)) {
		f.close()
		return nil
	}
	if err != nil {
		f.close()
		return err
	}
	s.files = append(s.files, f)
	return nil
}

// live returns the live file, or nil if there is none or it could not be opened.
func (s *series) live() *file {
	if len(s.files) > 0 && s.files[0].live {
		return s.files[0]
	}
	return nil
}

func (s *series) close() {
	if s != nil {
		for _, f := range s.files {
			f.close()
		}
	}
}

// isFilling reports whether a rotated file that had no line has grown, as a copy does that had just been begun.
func (s *series) isFilling() bool {
	return slices.ContainsFunc(s.files, func(f *file) bool {
		if f.live || f.unlisted || len(f.head) > 0 {
			return false
		}
		info, err := f.disk.Stat()
		return err == nil && info.Size() > f.version.Size
	})
}

// checkStill returns errRotating if the names are no longer those of s, which may then have missed a file.
func (src *source) checkStill(s *series) error {
	if names, _, err := src.list(); err != nil || !slices.Equal(names, s.names) {
		return cmp.Or(err, errRotating)
	}
	return nil
}

// keepOpen takes over the live file of an inventory that has been read, and the older ones that have no requests, since late ones would make those seem new.
// It closes the kept files that have gone quiet.
// One with lines stays open while the server may still be using it, as when it has not been told of a rotation.
func (src *source) keepOpen(s *inventory, mayBeInUse func(fileID) bool) {
	newest, room := slices.Clone(s.files), mostKeptEmpty
	slices.SortFunc(newest, func(a, b *file) int { return cmp.Compare(b.version.Modified, a.version.Modified) })
	for _, f := range newest {
		if f.spent || !f.live && (room == 0 || !s.awaitsRequests(f)) {
			continue
		} else if !f.live {
			room--
		}
		if src.kept[f.id] == nil {
			src.kept[f.id], f.borrowed = &keptFile{disk: f.disk, wasLive: f.live}, true
		}
		src.kept[f.id].until, src.kept[f.id].modified = time.Now().Add(keptOpenFor), f.version.Modified
	}
	for id, k := range src.kept {
		if info, err := k.disk.Stat(); err == nil && info.Size() != k.size {
			k.size, k.until = info.Size(), time.Now().Add(keptOpenFor)
		} else if time.Now().After(k.until) && (k.size == 0 || !mayBeInUse(id)) {
			k.disk.Close()
			delete(src.kept, id)
		}
	}
}

// awaitsRequests reports whether f has no requests, and may have been live before the present file. A copy that has just been begun was not,
// nor is a file that has just been wiped of any use.
func (s *inventory) awaitsRequests(f *file) bool {
	live := s.series.live()
	if live == nil || f.unlisted || f.compressed() || f.version.Size >= headBytes || live.born() != 0 && f.version.Modified > live.born() {
		return false
	}
	isOriginal := func(n name) bool { return !n.live && strings.HasPrefix(f.path, n.path+".") }
	return !slices.ContainsFunc(s.names, isOriginal) && s.parser.mayBeHeader(f.head)
}
