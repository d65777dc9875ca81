package ship

import (
	"encoding/binary"
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/zeebo/xxh3"
	bolt "go.etcd.io/bbolt"
)

// A shipper that is restarted every few days, or run with --once, must forget deleted logs too.
func TestTheOutboxForgetsAcrossRestarts(t *testing.T) {
	t.Parallel()
	for name, restarts := range map[string]bool{"never restarted": false, "restarted every 6 days": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				for day := range 120 {
					if restarts && day%6 == 0 {
						w.stop()
					}
					for range 5 {
						w.write(w.line("/a", 1, 0))
						w.expectAll()
					}
					_ = os.Remove(w.path(".1"))
					w.rename("", ".1")
					w.reopen()
					w.expectAll()
					time.Sleep(24 * time.Hour)
				}
				var extents int
				w.must(w.ship.outbox.db.View(func(tx *bolt.Tx) error {
					extents = tx.Bucket(extentBucket).Stats().KeyN
					return nil
				}))
				t.Logf("%d of %d extents are kept", extents, w.ship.outbox.Last)
				if extents > int(w.ship.outbox.Last)/4 {
					t.Error("the outbox keeps the batches of logs that were deleted months ago")
				}
			})
		})
	}
}

// Version 1 counted errors, kept URLs as they were spelt, and took a hole for the head of a file.
func TestAnOutboxOfVersion1GoesOn(t *testing.T) {
	for _, hole := range []int{0, 100, 5000} {
		w := newWorld(t)
		line := `::1 - - [04/Jan/2027:13:00:0%d +0000] "GET http://Shop/a HTTP/1.1" %d 7` + "\n"
		old := []byte(strings.Repeat("\x00", hole) + fmt.Sprintf(line, 0, 200) + fmt.Sprintf(line, 1, 404))
		w.write(string(old) + fmt.Sprintf(line, 2, 200) + fmt.Sprintf(line, 3, 404))
		info, err := w.writer.Stat()
		w.must(err)
		l, err := openOutbox(w.config.Dir)
		w.must(err)
		w.must(l.db.Update(func(tx *bolt.Tx) error {
			w.must(tx.Bucket(headerBucket).Put(headerBucket,
				[]byte(`{"Version":1,"Producer":"test.old","Last":1,"Cursors":1,"Rules":[{"Format":"nginx","Pattern":"","Counters":["bytes"],"DropQuery":false}]}`)))
			w.must(putJSON(tx.Bucket(cursorBucket), numberKey(1), map[string]any{
				"ID": 1, "Offset": len(old), "Head": old[:min(len(old), 1024)], "Tail": old[max(0, len(old)-256):], "Inode": idOf(info).inode, "Sealed": false,
			}))
			raw, err := binary.Append(nil, binary.BigEndian, extent{Cursor: 1, Size: int64(len(old)), Sum: xxh3.Hash(old)})
			w.must(err)
			return tx.Bucket(extentBucket).Put(numberKey(1), raw)
		}))
		w.must(l.db.Close())

		w.config.Rules = Rules{Format: "nginx", Counters: []string{"bytes"}}
		w.want = map[string]uint64{"http://Shop/a": 14, "shop/a": 7}
		for range 2 {
			w.expectAll()
			w.stop()
			w.restore(0)
		}
	}
}

// Version 2 cut heads and tails within a line. Such a tail must still fit its file, and must not be sought in others.
func TestAnOutboxOfVersion2GoesOn(t *testing.T) {
	w := newWorld(t)
	w.beHostile("", strings.Repeat("a", 3*headBytes))
	w.writeLines("/old", 3)
	w.expectAll()
	w.rename("", ".1")
	w.reopen()
	w.writeLines("/a", 3)
	w.expectAll()
	l := w.ship.outbox
	l.Version = 2
	for _, c := range l.cursors {
		c.Head, c.Tail = c.Head[:headBytes], c.Tail[len(c.Tail)-tailBytes:]
	}
	w.must(l.commit(nil, l.cursors...))
	w.stop()

	w.writeLines("/a", 3)
	w.rename("", ".1")
	w.reopen()
	w.writeLines("/new", 3)
	w.expectAll()
}
