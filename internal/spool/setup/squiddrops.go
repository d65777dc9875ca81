package setup

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// SquidDrops finds when Squid dropped lines because its log daemon was 4 MB behind. Only its
// cache.log shows that.
type SquidDrops struct {
	Machine

	file   os.FileInfo
	offset int64
	last   time.Time
}

// Last returns the time of Squid's latest such warning about a log, or zero.
func (d *SquidDrops) Last(log string) time.Time {
	path := d.Root + "/var/log/squid/cache.log"
	lines, _ := parseSquid(d.Root+SquidSettings, 0) // without them, the default is the best guess
	for _, l := range lines {
		if l.words[0] == "cache_log" {
			path = l.words[1]
		}
	}
	now, err := os.Stat(path)
	if err != nil || !now.Mode().IsRegular() {
		return d.last
	}
	if !os.SameFile(now, d.file) || now.Size() < d.offset {
		d.scan(path+".1", log)
		d.file, d.offset = now, 0
	}
	d.scan(path, log)
	return d.last
}

func (d *SquidDrops) scan(path, log string) {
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
		_, message, _ := strings.Cut(line, "| ")
		if strings.HasPrefix(message, "Logfile: ") && strings.Contains(message, filepath.Base(log)+": queue is too large") {
			if at, err := time.ParseInLocation(stamp, line[:len(stamp)], time.Local); err == nil {
				d.last = at
			}
		}
	}
}
