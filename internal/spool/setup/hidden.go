package setup

import (
	"errors"
	"fmt"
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

// checkKeepersSight fails if a file of a packaged cache's settings could change unseen by the keeper.
func (m Machine) checkKeepersSight(name string) error {
	c := watchedCaches[slices.IndexFunc(watchedCaches, func(c watchedCache) bool { return c.name == name })]
	return c.checkSight(m.Root+c.settings, m.spool(name), asKeeper)
}

func (c watchedCache) checkSight(settings, log string, as func(look func()) error) error {
	all, _ := c.read(settings, log) // the set-up reports a failure
	var hidden []string
	err := as(func() {
		seen, err := c.read(settings, log)
		for _, unread := range unreadIn(err) {
			seen.files = append(seen.files, unread.Path)
			if errors.Is(unread, os.ErrPermission) && isHidden(unread.Path) {
				hidden = append(hidden, unread.Path)
			}
		}
		hidden = append(hidden, slices.DeleteFunc(all.files, func(file string) bool { return slices.Contains(seen.files, file) })...)
	})
	if len(hidden) == 0 {
		return err
	}
	return fmt.Errorf("the keeper could not see a change to %s, so requests could go uncounted: let the group %s read its folders "+
		"and the file that includes it, as with 'setfacl -m g:%[2]s:rX PATH', and run this again", resolved(hidden[0]), keepersGroup)
}
