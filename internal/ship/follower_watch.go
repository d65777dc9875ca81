package ship

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// A watcher learns from inotify of every file that takes the live name, however briefly, and
// follows its renamings until the follower has opened it. Without inotify it learns nothing.
type watcher struct {
	fd      int
	lives   []string
	folders map[int32]string
	// arrived has the present path of each such file, oldest first.
	arrived []arrival
	// missed means that one may have gone before it was opened.
	missed bool
	// closed has the watches of the files that a writer has closed.
	closed map[int32]bool
	// strayed means that a deleted file was written after the follower had let go of it.
	strayed bool

	// The kernel's queue is short, and a slow reading must not let it overflow. So a goroutine
	// moves its events to queued, until stop is called.
	stop   func()
	mu     sync.Mutex // guards the two below, and reading from fd
	buffer []byte
	queued []byte
}

type arrival struct {
	path string
	// cookie is that of a renaming whose second half has not been seen, or 0.
	cookie uint32
}

// newWatcher returns a watcher even with an error.
func newWatcher(live string, n names) (*watcher, error) {
	w := &watcher{lives: livePaths(live), folders: map[int32]string{}, closed: map[int32]bool{}, buffer: make([]byte, 16<<10), stop: func() {}}
	var err error
	w.fd, err = unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return w, err
	}
	var folders []string
	for _, path := range w.lives {
		folders = append(folders, filepath.Dir(path))
	}
	for _, glob := range n.globs() {
		matches, _ := expand(filepath.Dir(glob)) // a file that is moved out of sight counts as missed
		folders = append(folders, matches...)
	}
	for _, folder := range folders {
		id, err := unix.InotifyAddWatch(w.fd, folder, unix.IN_CREATE|unix.IN_MOVE|unix.IN_DELETE)
		if err != nil {
			return w, err
		}
		if w.folders[int32(id)] == "" {
			w.folders[int32(id)] = folder
		}
	}
	return w, nil
}

func (w *watcher) close() {
	w.stop()
	if w.fd >= 0 {
		unix.Close(w.fd)
	}
}

// mostQueuedBytes holds about half a million events. Further ones wait in the kernel's queue.
const mostQueuedBytes = 16 << 20

// keepCollecting empties the kernel's queue every lookEvery, until the watcher is closed.
func (w *watcher) keepCollecting() {
	done := make(chan struct{})
	var group sync.WaitGroup
	w.stop = sync.OnceFunc(func() { close(done); group.Wait() })
	group.Go(func() {
		for {
			select {
			case <-time.After(lookEvery):
				w.mu.Lock()
				w.collect()
				w.mu.Unlock()
			case <-done:
				return
			}
		}
	})
}

// collect needs mu.
func (w *watcher) collect() {
	for len(w.queued) < mostQueuedBytes {
		n, err := unix.Read(w.fd, w.buffer)
		if err != nil {
			return
		}
		w.queued = append(w.queued, w.buffer[:n]...)
	}
}

// nextEvents returns none only if the kernel has none either.
func (w *watcher) nextEvents() (events []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.collect()
	events, w.queued = w.queued, nil
	return events
}

// watchFile watches a file for just some events, and returns its key in closed, or -1.
func (w *watcher) watchFile(f *file, events uint32) int32 {
	id, _ := unix.InotifyAddWatch(w.fd, fmt.Sprint("/proc/self/fd/", f.disk.Fd()), events)
	return int32(id)
}

func (w *watcher) forgetFile(id int32) {
	_, _ = unix.InotifyRmWatch(w.fd, uint32(id)) // there may have been no watch
	delete(w.closed, id)
}

// settle waits for a change to a folder that is under way. One is visible before it is reported.
func (w *watcher) settle() {
	for _, path := range w.folders {
		if folder, err := os.Open(path); err == nil {
			_, _ = folder.Readdirnames(1)
			folder.Close()
		}
	}
}

// drain takes the events so far, and reports whether any was about a file that is or was just live.
func (w *watcher) drain() (changed bool) {
	for {
		rest := w.nextEvents()
		if len(rest) == 0 {
			return changed
		}
		for len(rest) > 0 {
			var e unix.InotifyEvent
			_, _ = binary.Decode(rest, binary.NativeEndian, &e) // the kernel gives whole events
			name := bytes.TrimRight(rest[unix.SizeofInotifyEvent:][:e.Len], "\x00")
			rest = rest[unix.SizeofInotifyEvent+e.Len:]
			changed = w.take(e, filepath.Join(w.folders[e.Wd], string(name))) || changed
		}
	}
}

func (w *watcher) take(e unix.InotifyEvent, path string) (changed bool) {
	isLive := slices.Contains(w.lives, path)
	here := slices.Index(w.arrived, arrival{path: path})
	switch {
	case e.Mask&unix.IN_Q_OVERFLOW != 0:
		w.arrived, w.missed = nil, true
		return true
	case e.Mask&unix.IN_MODIFY != 0:
		w.strayed = true
		return false
	case e.Mask&unix.IN_CLOSE_WRITE != 0:
		w.closed[e.Wd] = true
		return false
	case here >= 0 && e.Mask&unix.IN_MOVED_FROM != 0:
		w.arrived[here] = arrival{cookie: e.Cookie}
		return true
	case here >= 0: // it was deleted or replaced
		w.arrived, w.missed = slices.Delete(w.arrived, here, here+1), true
	}
	if moved := slices.Index(w.arrived, arrival{cookie: e.Cookie}); moved >= 0 && e.Mask&unix.IN_MOVED_TO != 0 {
		w.arrived[moved] = arrival{path: path}
		return true
	}
	if isLive && e.Mask&(unix.IN_CREATE|unix.IN_MOVED_TO) != 0 {
		w.arrived = append(w.arrived, arrival{path: path})
	}
	return isLive || here >= 0
}
