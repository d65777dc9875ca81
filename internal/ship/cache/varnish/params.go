package varnish

import (
	"encoding/binary"
	"fmt"
	"io/fs"
	"math"
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Varnish cuts each record of its log at the parameter vsl_reclen, and leaves no sign of the cut.
// So the logger reads that parameter, and doubts a URL that fills a record.

const (
	// stockReclen is the default vsl_reclen.
	stockReclen = 255
	// cutURL is added to the Begin record of a transaction whose host or URL Varnish may have cut.
	cutURL = " cut"
)

// params is the memory in which Varnish's manager keeps a worker's parameters up to date.
// Whoever may read the ring may read it, and it too stays readable after the run.
type params struct {
	memory []byte
	// reclenAt is the offset of vsl_reclen, or 0 if that was not found.
	reclenAt int
}

// mapParams returns those in a working folder, or the zero value if they cannot be read.
func mapParams(workdir string) (p params) {
	names, _ := fs.Glob(os.DirFS(workdir), "_.vsm_mgt/_.Params.*") // the pattern is sound
	if len(names) != 1 {
		return p
	}
	file, size, err := openShared(workdir, names[0])
	if err != nil {
		return p
	}
	defer file.Close()
	p.memory, _ = syscall.Mmap(int(file.Fd()), 0, int(size), syscall.PROT_READ, syscall.MAP_SHARED) // or nil
	p.reclenAt = findReclen(p.memory)
	return p
}

func (p params) close() error {
	if p.memory == nil {
		return nil
	}
	return syscall.Munmap(p.memory)
}

// findReclen returns the offset of vsl_reclen, which depends on the release, or 0. It is the third of
// four neighbours, which are found by the ranges that Varnish allows them. They must fit just once.
func findReclen(memory []byte) (found int) {
	order := binary.NativeEndian
	for at := 0; at+24 <= len(memory); at += 8 {
		cooldown := math.Float64frombits(order.Uint64(memory[at:])) // vsm_free_cooldown
		buffer, reclen, space := order.Uint32(memory[at+8:]), order.Uint32(memory[at+12:]), order.Uint64(memory[at+16:])
		if 10 <= cooldown && cooldown <= 600 && 16 <= reclen && reclen < min(buffer, 1<<16) && 1<<20 <= space && space < 1<<40 {
			if found != 0 {
				return 0
			}
			found = at + 12
		}
	}
	return found
}

// reclen returns the present vsl_reclen, or 0 if that is not known.
func (p params) reclen() int {
	if p.reclenAt == 0 {
		return 0
	}
	return int(binary.NativeEndian.Uint32(p.memory[p.reclenAt:]))
}

// noteReclen keeps the former vsl_reclen if that has changed, since its records may still be unread.
func (c *cursor) noteReclen() {
	if now := c.ring.params.reclen(); now != c.Reclen {
		c.FormerReclens[c.Reclen], c.Reclen = time.Now().UnixMicro(), now
	}
}

// markCuts adds cutURL where it is due in whole transactions, whose fetches have their requests' names.
func (c *cursor) markCuts(chunk []byte) []byte {
	d, marked := &c.ring.dialect, make([]byte, 0, len(chunk))
	for len(chunk) > 0 {
		end := 0
		for tag, size := uint32(0), 0; tag != d.tagEnd && end < len(chunk); end += size {
			tag, size = d.firstRecord(chunk[end:])
		}
		records := chunk[:end]
		chunk = chunk[end:]
		host, url := d.hostAndURL(records)
		if began := d.micros(records, "Start"); c.mayBeCut(len(url), began) || c.mayBeCut(len("Host: ")+len(host), began) {
			begin, isQueued := strings.CutSuffix(d.text(records, d.tagBegin, ""), onlyQueued)
			begin += cutURL
			if isQueued {
				begin += onlyQueued // the reader takes that off first
			}
			_, size := d.firstRecord(records)
			marked, records = append(marked, d.record(records, d.tagBegin, begin)...), records[size:]
		}
		marked = append(marked, records...)
	}
	return marked
}

// mayBeCut reports whether a text of some length filled its record, in a request that began at a time.
func (c *cursor) mayBeCut(length int, began int64) bool {
	size := length + 1 // with its zero
	if c.Reclen == 0 {
		return size >= stockReclen
	}
	until, wasLimit := c.FormerReclens[size]
	return size == c.Reclen || wasLimit && began <= until || size == stockReclen && began < c.stockUntil
}

// stockNote is the spool's extended attribute with the time until which Varnish may have had the
// default vsl_reclen. Where that is raised just after a start, the logger is too late to see it.
const stockNote = "user.treetop.reclen"

// RaiseReclen runs raise, which changes the default vsl_reclen, and tells the logger when it did so.
func (c Config) RaiseReclen(raise func() error) error {
	note := func(until time.Time) {
		_ = unix.Lsetxattr(c.Spool, stockNote, fmt.Append(nil, until.UnixMicro()), 0) // the limit must rise even so
	}
	note(time.Now().Add(time.Minute))
	err := raise()
	note(time.Now())
	return err
}

// stockUntil returns the time in stockNote, in Unix microseconds, or 0.
func (c Config) stockUntil() int64 {
	until, _ := strconv.ParseInt(attribute(c.Spool, stockNote), 10, 64) // most spools have none
	return until
}
