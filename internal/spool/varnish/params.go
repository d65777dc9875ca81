package varnish

import (
	"encoding/binary"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"syscall"
)

// params is the memory in which Varnish's manager keeps a worker's parameters up to date.
// Whoever may read the ring may read it, and it too stays readable after the run.
type params []byte

// mapParams returns those in a working folder, or nil if they cannot be read.
func mapParams(workdir string) params {
	names, _ := fs.Glob(os.DirFS(workdir), "_.vsm_mgt/_.Params.*") // the pattern is sound
	if len(names) != 1 {
		return nil
	}
	file, err := os.Open(filepath.Join(workdir, names[0]))
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil
	}
	p, _ := syscall.Mmap(int(file.Fd()), 0, int(info.Size()), syscall.PROT_READ, syscall.MAP_SHARED) // or nil
	return p
}

func (p params) close() error {
	if p == nil {
		return nil
	}
	return syscall.Munmap(p)
}

// logWholeURLs reports whether vsl_buffer and vsl_reclen are as in deploy/caches/varnish.conf.
// They are neighbours, at an offset that depends on the release, so they are found by their values.
// Two limits of HTTP can have those too, but only this pair follows vsm_free_cooldown, a double of 10 to 600 s.
func (p params) logWholeURLs() bool {
	const buffer, reclen = 16 << 10, 8192
	order := binary.NativeEndian
	for at := 0; at+16 <= len(p); at += 4 {
		cooldown := math.Float64frombits(order.Uint64(p[at:]))
		if 10 <= cooldown && cooldown <= 600 && order.Uint32(p[at+8:]) == buffer && order.Uint32(p[at+12:]) == reclen {
			return true
		}
	}
	return false
}
