package setup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// The keeper need not read each file of a cache's settings, but it must see when one changes.

// keepersGroup is the one through which it can be given rights.
const keepersGroup = "treetop-spool"

// isHidden reports whether nothing would show a change at a path that may not be read.
func isHidden(path string) bool {
	info, err := os.Stat(path)
	return errors.Is(err, os.ErrPermission) || err == nil && info.IsDir()
}

// unlisted returns an fs.PathError for each folder that a glob passes over for lack of rights.
func unlisted(pattern string) (err error) {
	if !strings.ContainsAny(pattern, "*?[") {
		if _, err := os.Stat(pattern); errors.Is(err, os.ErrPermission) {
			return err
		}
		return nil
	}
	folders, _ := glob(filepath.Dir(pattern)) // the cache would refuse a bad pattern
	for _, folder := range folders {
		if _, failure := os.ReadDir(folder); errors.Is(failure, os.ErrPermission) {
			err = errors.Join(err, failure)
		}
	}
	return errors.Join(err, unlisted(filepath.Dir(pattern)))
}

// filesSuffix, after a spool's path, names root's list of the files and globs of its cache's settings.
const filesSuffix = ".files"

// leafMark starts a second line in that list for each file that includes no other.
const leafMark = "leaf "

func mayInclude(file string) bool {
	if info, err := os.Stat(file); err != nil || !info.Mode().IsRegular() {
		return true
	}
	text, err := os.ReadFile(file)
	return err != nil || strings.Contains(string(text), "include")
}

// ListSettings tells the keeper of a packaged cache which files to watch behind any that it may not read.
func (m Machine) ListSettings(name string) error {
	for _, c := range watchedCaches {
		if c.name == name {
			all, _ := c.read(m.Root+c.settings, m.spool(name)) // the keeper reports a failure
			slices.Sort(all.sources)
			var lines []string
			for _, source := range slices.Compact(all.sources) {
				lines = append(lines, source)
				if !mayInclude(source) {
					lines = append(lines, leafMark+source)
				}
			}
			return write(m.spool(name)+filesSuffix, strings.Join(lines, "\n"))
		}
	}
	return nil
}

// unreadBehind adds to the files that a reading failed on those that it did not reach, and that
// the list names or now matches.
func unreadBehind(path string, r reading, err error) []*fs.PathError {
	unread := unreadIn(err)
	if !errors.Is(err, os.ErrPermission) {
		return unread
	}
	listed, _ := os.ReadFile(path + filesSuffix) // a spool that was made by hand has none
	lines := strings.Split(string(listed), "\n")
	if !slices.ContainsFunc(unread, func(u *fs.PathError) bool { return !slices.Contains(lines, leafMark+u.Path) }) {
		return unread
	}
	for _, source := range lines {
		if source == "" || strings.HasPrefix(source, leafMark) || slices.Contains(r.sources, source) {
			continue
		}
		behind := unreadIn(unlisted(source))
		matches, _ := glob(source) // the cache would refuse a bad pattern
		for _, file := range matches {
			behind = append(behind, &fs.PathError{Op: "open", Path: file, Err: os.ErrPermission})
		}
		for _, file := range behind {
			isKnown := slices.ContainsFunc(unread, func(u *fs.PathError) bool { return u.Path == file.Path })
			if !isKnown && !slices.Contains(r.sources, file.Path) {
				unread = append(unread, file)
			}
		}
	}
	return unread
}

// CheckKeepersSight fails if a file of a packaged cache's settings could change unseen by the keeper.
func (m Machine) CheckKeepersSight(name string) error {
	c := watchedCaches[slices.IndexFunc(watchedCaches, func(c watchedCache) bool { return c.name == name })]
	return c.checkSight(m.Root+c.settings, m.spool(name), asKeeper)
}

func (c watchedCache) checkSight(settings, log string, as func(look func()) error) error {
	all, _ := c.read(settings, log) // the set-up reports a failure
	var closed, secret []string
	err := as(func() {
		seen, err := c.read(settings, log)
		for _, unread := range unreadIn(err) {
			if denied := errors.Is(unread, os.ErrPermission); denied && isHidden(unread.Path) {
				closed = append(closed, unread.Path)
			} else if denied {
				secret = append(secret, unread.Path)
			}
		}
		if !slices.ContainsFunc(all.sources, func(source string) bool { return !slices.Contains(seen.sources, source) }) {
			secret = nil // they hide no other
		}
	})
	for _, file := range secret {
		if mayInclude(file) {
			closed = append(closed, file)
		}
	}
	if len(closed) == 0 {
		return err
	}
	return fmt.Errorf("the keeper could not see a change in or behind %s, so requests could go uncounted: let the group %s read it "+
		"and its folders, as with 'setfacl -m g:%[2]s:rX %[1]s' from the package acl, and run this again", resolved(closed[0]), keepersGroup)
}
