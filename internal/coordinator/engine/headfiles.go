package engine

// The file of heads has a copy, which can stand in for it. The copy is overwritten in place, so it takes no new room
// on a disk that has filled. An answer waits for only one of the two: the copy is made when the file cannot be,
// or when the heads are at rest. While the copy is out of date it has another name, and only keeps its room.
// A busy coordinator has no copy, so the file itself has the heads twice.

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/sys/durable"
)

// headsCopy has the length of the heads' file in 4 bytes, that file, and room for it to grow.
const headsCopy, headsRoom = schedule.HeadsFile + "-copy", schedule.HeadsFile + "-room"

const (
	leastHeadsRoom = 4096
	// The heads are at rest once they have not changed for copyAfter.
	copyAfter = 2 * time.Second
)

var headFiles = []string{schedule.HeadsFile, headsCopy}

// storeHeads returns nil if some file has the heads, and none has older ones. It is called with the turn.
func (e *Engine) storeHeads(f schedule.File) error {
	k := &e.heads
	k.uncopied = nil
	if err := e.save(f); err != nil {
		if e.copyHeads(f) != nil {
			return err
		}
		return e.remove(schedule.HeadsFile)
	}
	if err := e.rename(headsCopy, headsRoom); err != nil {
		return err
	}
	k.uncopied, k.stored = &f, time.Now()
	return durable.Sync(e.viewsDir())
}

// copyHeadsAtRest is called with the turn, once the heads are saved.
func (e *Engine) copyHeadsAtRest(stopping bool) {
	if k := &e.heads; k.uncopied != nil && (stopping || time.Since(k.stored) >= copyAfter) {
		_ = e.copyHeads(*k.uncopied) // the file itself is sound
		k.uncopied = nil
	}
}

func (e *Engine) copyHeads(f schedule.File) error {
	buffer := bytes.NewBuffer(make([]byte, 4))
	if err := e.write(buffer, f); err != nil {
		return err
	}
	data := buffer.Bytes()
	binary.LittleEndian.PutUint32(data, uint32(len(data)-4))
	file, err := os.OpenFile(filepath.Join(e.viewsDir(), headsCopy), os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		file, err = os.OpenFile(filepath.Join(e.viewsDir(), headsRoom), os.O_WRONLY|os.O_CREATE, 0o600)
	}
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if info, _ := file.Stat(); info != nil && info.Size() < int64(len(data))*3/2 {
		_, _ = file.Write(make([]byte, max(len(data), leastHeadsRoom))) // a full disk may refuse this
	}
	if err := errors.Join(err, e.syncFile(file), file.Close()); err != nil {
		return err
	}
	return e.rename(headsRoom, headsCopy)
}

// rename renames a file of the folder, if it is there.
func (e *Engine) rename(from, to string) error {
	if err := os.Rename(filepath.Join(e.viewsDir(), from), filepath.Join(e.viewsDir(), to)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// remove returns nil once some files of the folder are gone for good.
func (e *Engine) remove(names ...string) error {
	for _, name := range names {
		if err := os.Remove(filepath.Join(e.viewsDir(), name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := durable.Sync(e.viewsDir()); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// repeat writes again what has been written to a file.
func repeat(file *os.File) error {
	size, err := file.Seek(0, io.SeekCurrent)
	if err == nil {
		_, err = io.Copy(file, io.NewSectionReader(file, 0, size))
	}
	return err
}

func (e *Engine) loadHeads() error {
	data, _ := os.ReadFile(filepath.Join(e.viewsDir(), schedule.HeadsFile)) // the checksum decides
	body, err := e.verify(data)                                             // as earlier releases wrote it
	for _, half := range [][]byte{data[:len(data)/2], data[len(data)/2:]} {
		if err != nil {
			body, err = e.verify(half)
		}
	}
	if err != nil {
		if data, _ := os.ReadFile(filepath.Join(e.viewsDir(), headsCopy)); len(data) >= 4 {
			body, err = e.verify(data[4:min(4+int64(binary.LittleEndian.Uint32(data)), int64(len(data)))])
		}
	}
	if err == nil {
		e.locked(func(now time.Time) { err = e.scheduler.Load(now, schedule.HeadsFile, body) })
	}
	return err
}
