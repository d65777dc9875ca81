package replybudget

// Only a turn shows whether a new asker reads, and a minute has few turns. So while others wait for
// room, a large reply is parked: it goes to a file with no name, and is sent from there. Each asker may have one such.

import (
	"context"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// diskPatience is how long a reply waits for its file. It is well under slowReader, so that no asker is hung up on for the disk.
const diskPatience = slowReader / 4

// Park returns a copy of the context's reply on the disk of a folder, and frees its room. The caller must then let the body go, and must never change it.
// It returns nil if the reply is to be sent from memory. The copy lasts as long as the request.
func Park(ctx context.Context, dir string, body []byte) io.Reader {
	v, _ := ctx.Value(visitKey{}).(*visit)
	if v == nil {
		return nil
	}
	b := v.budget
	b.mu.Lock()
	if !b.large[v] || len(b.waiting)+b.crowdedOut == 0 || b.parked[v.asker] != nil || b.slowWrites > 0 {
		b.mu.Unlock()
		return nil
	}
	b.parked[v.asker], v.onDisk, v.since = v, len(body), time.Now()
	all := 0
	for _, other := range b.parked {
		all += other.onDisk
	}
	b.mu.Unlock()

	written := make(chan *os.File, 1)
	go func() { written <- b.writeFile(dir, body, all) }()
	select {
	case v.file = <-written:
	case <-time.After(diskPatience):
		b.abandon(written)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	v.since = time.Now()
	if v.file == nil {
		delete(b.parked, v.asker)
		return nil
	}
	v.add(-v.answers)
	v.answers = 0
	v.endWork()
	delete(b.large, v)
	b.wake()
	return v.file
}

// abandon gives up an overdue write. That keeps its body alive, so no other reply follows it to the disk until it ends.
func (b *Budget) abandon(written <-chan *os.File) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.slowWrites++
	go func() {
		if file := <-written; file != nil {
			_ = file.Close() // nobody reads it
		}
		b.mu.Lock()
		defer b.mu.Unlock()
		b.slowWrites--
	}()
}

// writeUnnamed returns nil if it fails, or if all parked replies would take over a quarter of the disk's free room.
func writeUnnamed(dir string, body []byte, all int) *os.File {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil || uint64(all) > disk.Bavail*uint64(disk.Bsize)/4 {
		return nil
	}
	file, err := os.CreateTemp(dir, ".reply")
	if err != nil {
		return nil
	}
	_ = os.Remove(file.Name()) // one that stays is removed at the next start
	if _, err := file.WriteAt(body, 0); err != nil {
		_ = file.Close()
		return nil
	}
	return file
}
