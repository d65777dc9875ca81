package cache

import (
	"bufio"
	"io"
	"os"
	"time"
)

// An ErrorLog is how far a cache's log of messages has been read.
type ErrorLog struct {
	file   os.FileInfo
	offset int64
	last   time.Time
}

// Latest returns the time of the last line of some kind, or zero.
func (d *ErrorLog) Latest(path string, isWanted func(line string) bool) time.Time {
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

func (d *ErrorLog) scan(path string, isWanted func(line string) bool) {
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
