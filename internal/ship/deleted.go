package ship

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A writes watches for a server that goes on writing to a deleted file. The kernel reports such a write to the folder, under the
// file's last name, even to a watch that is younger than the deletion. So a write that changes none of the open files went to a deleted one.
//
// It has a queue of its own, since a busy folder would overflow that of the arrivals.
type writes struct {
	fd int // of inotify, or -1 if there is none
	// state is the series' stateSum at the last look, and has been since then.
	state int64
	since time.Time
	// still means that the state was old at the last look, so that no write which changed it can be reported later.
	still bool
}

func (w *writes) close() {
	if w.fd >= 0 {
		unix.Close(w.fd)
	}
	w.fd = -1
}

// read reports whether a file of the log has been written since the last call.
func (w *writes) read(src *source) (written bool) {
	if w.fd < 0 {
		w.fd, _ = unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC) // look warns if there are none to be had
	}
	_, _ = unix.InotifyAddWatch(w.fd, filepath.Dir(src.live), unix.IN_MODIFY)
	var buffer [4096]byte
	for range 256 { // a full queue, since a busy folder's may never be empty
		n, err := unix.Read(w.fd, buffer[:])
		if err != nil {
			break
		}
		for events := buffer[:n]; len(events) > 0; {
			end := unix.SizeofInotifyEvent + binary.NativeEndian.Uint32(events[12:])
			base := string(bytes.TrimRight(events[unix.SizeofInotifyEvent:end], "\x00"))
			written = written || src.mayBeWritten(base)
			events = events[end:]
		}
	}
	return written
}

// mayBeWritten reports whether the server may write this log to a file of that name in the live file's folder.
func (src *source) mayBeWritten(base string) bool {
	switch {
	case base == filepath.Base(src.live):
		return true
	case base == "" || compressedName.MatchString(base):
		return false
	case len(src.globs) == 0:
		return src.usual.MatchString(base)
	}
	return slices.ContainsFunc(src.globs, func(glob string) bool {
		dir := filepath.Dir(src.live)
		if !filepath.IsAbs(glob) {
			glob = filepath.Join(dir, glob)
		}
		matches, _ := filepath.Match(glob, filepath.Join(dir, base))
		return matches
	})
}

// stateSum changes whenever one of the files is written, or a name comes or goes in the folder.
func (s *series) stateSum(folder string) (sum int64) {
	sum = stateOf(os.Stat(folder))
	for _, f := range s.files {
		sum += stateOf(f.disk.Stat())
	}
	return sum
}

// stateOf is one file's part of a stateSum.
func stateOf(info os.FileInfo, err error) int64 {
	if err != nil {
		return 0
	}
	return info.Size() + info.Sys().(*syscall.Stat_t).Ctim.Nano()
}

// noteLostWrites admits the lines that the server has written to a deleted file which the shipper does not have open.
func (s *shipper) noteLostWrites(inventory *inventory) error {
	w, began := &s.writes, time.Now()
	written, state := w.read(s.source), inventory.stateSum(filepath.Dir(s.Log))
	lost := written && w.still && state == w.state
	if state != w.state {
		w.state, w.since = state, time.Now()
	}
	w.still = began.Sub(w.since) >= fileTimeTick
	if !lost {
		return nil
	}
	s.vanished.Inc()
	s.warn("the server is writing to a deleted file, so those lines are uncounted; have it open its log again", "log", s.Log)
	s.outbox.Missed = true
	return s.outbox.commit(nil)
}
