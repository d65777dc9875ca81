package varnish

import (
	"bytes"
	"encoding/binary"
	"io/fs"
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
func (p params) logWholeURLs() bool {
	const buffer, reclen = 16 << 10, 8192
	add := binary.NativeEndian.AppendUint32
	ours := add(add(nil, buffer), reclen)
	// An http_req_size of 16k looks the same, but the limit before it is 8k too.
	return bytes.Count(p, ours) > bytes.Count(p, append(add(nil, 8<<10), ours...))
}
