package store

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A faultyDisk is a file system of one folder that knows what is synced, can fail any
// operation that changes it, and can show what a power loss would leave. It is
// harsher than vfs's own crashes, which keep or drop whole 4 KiB pages and so
// seldom tear a small write.
type faultyDisk struct {
	vfs.FS
	// before is called ahead of each change. If it returns an error the change
	// fails, though a write gets halfway.
	before func(op string) error

	mu                 sync.Mutex
	names, syncedNames map[string]*inode
}

type inode struct {
	cached, synced []byte
	dirty          [][2]int // ranges written since the last sync
}

// An image is the files of a folder.
type image map[string][]byte

const testDir = "/data/b1"

func newDisk(files image) *faultyDisk {
	d := &faultyDisk{FS: vfs.NewMem(), before: func(string) error { return nil }, names: map[string]*inode{}}
	d.FS.MkdirAll(testDir, 0o700)
	for name, data := range files {
		f, _ := d.FS.Create(path.Join(testDir, name), vfs.WriteCategoryUnspecified)
		f.Write(slices.Clone(data))
		f.Close()
		d.names[name] = &inode{cached: slices.Clone(data), synced: slices.Clone(data)}
	}
	d.syncedNames = maps.Clone(d.names)
	return d
}

// powerLoss returns one of the states in which the disk might be found. Each
// name is as it was at the last sync of the folder or as it is now, and each
// unsynced write is dropped, kept, cut short, or kept in some sectors only.
func (d *faultyDisk) powerLoss(rng *rand.Rand) image {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := image{}
	all := maps.Clone(d.syncedNames)
	maps.Copy(all, d.names)
	for _, name := range slices.Sorted(maps.Keys(all)) {
		n := []*inode{d.syncedNames[name], d.names[name]}[rng.IntN(2)]
		if n == nil {
			continue
		}
		data := slices.Clone(n.synced)
		for _, r := range n.dirty {
			switch from, to := r[0], r[1]; rng.IntN(5) {
			case 1:
				data = put(data, from, n.cached[from:to])
			case 2:
				data = put(data, from, n.cached[from:from+rng.IntN(to-from+1)])
			case 3:
				for ; from < to; from = from/512*512 + 512 {
					if rng.IntN(2) == 0 {
						data = put(data, from, n.cached[from:min(to, from/512*512+512)])
					}
				}
			case 4:
				data = put(data, from, bytes.Repeat([]byte{byte(rng.IntN(3) * 127)}, to-from))
			}
		}
		files[name] = data
	}
	return files
}

// files returns the folder as programs see it.
func (d *faultyDisk) files() image {
	d.mu.Lock()
	defer d.mu.Unlock()
	files := image{}
	for name, n := range d.names {
		files[name] = slices.Clone(n.cached)
	}
	return files
}

func put(data []byte, at int, b []byte) []byte {
	data = append(data, make([]byte, max(0, at+len(b)-len(data)))...)
	copy(data[at:], b)
	return data
}

func (d *faultyDisk) change(op string, do func() error) error {
	if err := d.before(op); err != nil {
		return err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	return do()
}

func (d *faultyDisk) Create(name string, c vfs.DiskWriteCategory) (file vfs.File, err error) {
	err = d.change("create", func() error {
		f, err := d.FS.Create(name, c)
		d.names[path.Base(name)] = new(inode)
		file = &diskFile{File: f, disk: d, inode: d.names[path.Base(name)]}
		return err
	})
	return file, err
}

func (d *faultyDisk) OpenReadWrite(name string, c vfs.DiskWriteCategory, _ ...vfs.OpenOption) (file vfs.File, err error) {
	err = d.change("open", func() error {
		f, err := d.FS.OpenReadWrite(name, c)
		file = &diskFile{File: f, disk: d, inode: d.names[path.Base(name)]}
		return err
	})
	return file, err
}

func (d *faultyDisk) OpenDir(name string) (vfs.File, error) {
	f, err := d.FS.OpenDir(name)
	if name != testDir {
		return f, err
	}
	return &diskFile{File: f, disk: d}, err
}

func (d *faultyDisk) Rename(from, to string) error {
	return d.change("rename", func() error {
		d.names[path.Base(to)] = d.names[path.Base(from)]
		delete(d.names, path.Base(from))
		return d.FS.Rename(from, to)
	})
}

func (d *faultyDisk) Remove(name string) error {
	return d.change("remove", func() error {
		delete(d.names, path.Base(name))
		return d.FS.Remove(name)
	})
}

type diskFile struct {
	vfs.File
	disk   *faultyDisk
	inode  *inode // nil for the folder
	offset int64
}

func (f *diskFile) Write(b []byte) (int, error) {
	n, err := f.WriteAt(b, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *diskFile) WriteAt(b []byte, at int64) (int, error) {
	err := f.disk.before("write")
	if err != nil {
		b = b[:len(b)/2]
	}
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	f.inode.cached = put(f.inode.cached, int(at), b)
	f.inode.dirty = append(f.inode.dirty, [2]int{int(at), int(at) + len(b)})
	f.File.WriteAt(b, at)
	return len(b), err
}

func (f *diskFile) SyncData() error { return f.Sync() }

// Sync fails as Linux does: the writes stay readable, and no later sync saves them.
func (f *diskFile) Sync() error {
	err := f.disk.before("sync")
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if n := f.inode; n != nil {
		for _, r := range n.dirty {
			if err == nil {
				n.synced = put(n.synced, r[0], n.cached[r[0]:r[1]])
			}
		}
		n.dirty = nil
	} else if err == nil {
		f.disk.syncedNames = maps.Clone(f.disk.names)
	}
	return err
}

var diskErrors = []error{syscall.ENOSPC, syscall.EIO, io.ErrShortWrite}
