package setup

import (
	"bufio"
	"cmp"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// SquidDrops finds when Squid dropped lines because its log daemon was 4 MB behind. Only its
// cache.log shows that.
type SquidDrops struct {
	Machine

	// settings are the files from which Squid has been seen to start.
	settings []string
	logs     map[string]*cacheLog
}

// Last returns the time of Squid's latest such warning about a log, or zero.
func (d *SquidDrops) Last(log string) (last time.Time) {
	if d.logs == nil {
		d.logs = map[string]*cacheLog{}
	}
	isDrop := func(line string) bool {
		_, message, _ := strings.Cut(line, "| ")
		return strings.HasPrefix(message, "Logfile: ") && strings.Contains(message, filepath.Base(log)+": queue is too large")
	}
	packaged := d.Root + SquidSettings
	d.settings = slices.DeleteFunc(d.squidsSettings(d.settings), func(settings string) bool {
		lines, err := parseSquid(settings) // without them, the default is the best guess
		if settings != packaged && !d.givesDaemon(lines, err, log) {
			return true
		}
		path := d.Root + "/var/log/squid/cache.log"
		for _, l := range lines {
			if l.words[0] == "cache_log" {
				path = l.words[1]
			}
		}
		d.logs[path] = cmp.Or(d.logs[path], new(cacheLog))
		if at := d.logs[path].latest(path, isDrop); at.After(last) {
			last = at
		}
		return false
	})
	return last
}

// A cacheLog is how far a cache's log of messages has been read.
type cacheLog struct {
	file   os.FileInfo
	offset int64
	last   time.Time
}

// latest returns the time of the last line of some kind, or zero.
func (d *cacheLog) latest(path string, isWanted func(line string) bool) time.Time {
	now, err := os.Stat(path)
	if err != nil || !now.Mode().IsRegular() {
		return d.last
	}
	if !os.SameFile(now, d.file) || now.Size() < d.offset {
		d.scan(path+".1", isWanted)
		d.file, d.offset = now, 0
	}
	d.scan(path, isWanted)
	return d.last
}

func (d *cacheLog) scan(path string, isWanted func(line string) bool) {
	const stamp = "2006/01/02 15:04:05"
	file, err := os.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	for text := bufio.NewReader(io.NewSectionReader(file, d.offset, 1<<62)); ; {
		line, err := text.ReadString('\n')
		if err != nil {
			return
		}
		d.offset += int64(len(line))
		if isWanted(line) {
			if at, err := time.ParseInLocation(stamp, line[:len(stamp)], time.Local); err == nil {
				d.last = at
			}
		}
	}
}
