package setup

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// acceptedSuffix, after a spool's path, names the list of the bypasses that the last set-up reported.
const acceptedSuffix = ".accepted"

// unloggedSuffix names the list of what no log got when a keeper first read the settings, for a spool with no other list.
const unloggedSuffix = ".unlogged"

// entries returns the lines of a list, of which any one stands for the bypass.
func (b Bypass) entries() (entries []string) {
	kind := "serves"
	if b.Subrequests {
		kind = "subrequests"
	} else if b.Fetches {
		kind = "fetches"
	}
	for _, place := range b.places {
		entries = append(entries, place+kind+"\n")
	}
	return entries
}

var portInEntry = regexp.MustCompile(`port "[^"]*" `)

// takeFrom reports whether a list has the bypass. It takes that out, so that it excuses no namesake.
// A whole server that fetches needs each of its names there, since a new one may be a counted site's.
func (b Bypass) takeFrom(list *string) bool {
	before, isListed := *list, map[string]bool{}
	for _, entry := range b.entries() {
		name := portInEntry.ReplaceAllString(entry, "")
		if !strings.Contains("\n"+*list, "\n"+entry) {
			entry = name // an earlier list has no ports
		}
		rest := without(*list, entry)
		*list, isListed[name] = rest, isListed[name] || rest != *list
	}
	hasNewName := slices.Contains(slices.Collect(maps.Values(isListed)), false)
	return *list != before && !(hasNewName && b.Block == "server" && b.Fetches)
}

func without(list, entry string) string { return strings.Replace("\n"+list, "\n"+entry, "\n", 1)[1:] }

func listOf(bypasses []Bypass) string {
	var entries []string
	for _, b := range bypasses {
		entries = append(entries, b.entries()...)
	}
	return strings.Join(entries, "")
}

func accept(path string, bypasses []Bypass) error {
	return write(path+acceptedSuffix, listOf(bypasses))
}

// acceptedAt returns when the bypasses of a spool were last accepted, or zero.
func acceptedAt(path string) time.Time {
	for _, list := range []string{acceptedSuffix, unloggedSuffix} {
		if info, err := os.Stat(path + list); err == nil {
			return info.ModTime()
		}
	}
	var made int64
	if _, err := fmt.Sscanln(unloggedNote.of(path), &made); err == nil {
		return time.Unix(0, made)
	}
	return time.Time{}
}

// noteUnlogged reads or makes the list of what the site has always kept out of its logs, such as a health check.
// It also has each block whose file has not changed since an earlier release's set-up reported it and wrote conf.
func (w *Watch) noteUnlogged(path, conf string, bypasses []Bypass) error {
	saved, err := os.ReadFile(path + unloggedSuffix)
	if !errors.Is(err, os.ErrNotExist) {
		w.unlogged = cmp.Or(string(saved), "\n")
		return err
	}
	w.unlogged = cmp.Or(unloggedNote.of(path), w.unlogged)
	if w.StandIn {
		return nil
	}
	if w.unlogged == "" {
		isOtherLog := func(log string) bool { return log != "off" && log != os.DevNull && log != resolved(path) }
		ours, absent := os.Stat(conf)
		w.unlogged = fmt.Sprintln(time.Now().UnixNano()) + listOf(slices.DeleteFunc(slices.Clone(bypasses), func(b Bypass) bool {
			theirs, err := os.Stat(b.File)
			wasReported := absent == nil && err == nil && theirs.ModTime().Before(ours.ModTime())
			return !wasReported && b.Fetches && (b.Subrequests || slices.ContainsFunc(b.instead, isOtherLog))
		}))
		if write(path+unloggedSuffix, w.unlogged) == nil {
			return nil
		}
	} else if unix.Access(filepath.Dir(path), unix.W_OK) == nil {
		return nil // a person has deleted the file, for the next keeper to make
	}
	return unloggedNote.save(path, w.unlogged)
}

// mendedIn returns the note of that name for the present list of accepted bypasses.
func (w *Watch) mendedIn(path string) string {
	version := fmt.Sprintln(acceptedAt(path).UnixNano())
	for _, noted := range []string{w.mended, mendedNote.of(path)} {
		if strings.HasPrefix(noted, version) {
			return noted
		}
	}
	return version
}

// unaccepted returns those bypasses of a spool that are not accepted, and the entries of its list that
// none needs. An entry lapses once its bypass has been mended. A spool that was made by hand or by an
// earlier release has no list but that of noteUnlogged.
func (w *Watch) unaccepted(path string, bypasses []Bypass) (found []Bypass, unused string) {
	saved, noList := os.ReadFile(path + acceptedSuffix)
	unused = string(saved)
	if noList != nil {
		unused = w.unlogged
	}
	for entry := range strings.Lines(w.mendedIn(path)) {
		unused = without(unused, entry)
	}
	found = slices.DeleteFunc(bypasses, func(b Bypass) bool { return !b.Twice && b.takeFrom(&unused) })
	return found, unused
}
