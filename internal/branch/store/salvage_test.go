package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestATailThatHasExpiredIsNoDamage(t *testing.T) {
	t.Parallel()
	c := newClock()
	opts := smallMemory(vfs.NewMem(), c, 20)
	opts.Retention = 3 * time.Hour
	s := mustOpen(t, opts)
	c.Store(at(0) + 10)
	crowdOut(t, s, "/burst/", 200, 1)
	first := mustReadArchive(backupOf(t, s))
	if len(s.saved.Tail.files()) <= 2 {
		t.Fatal("no keys have moved to the disk")
	}
	for h := int64(1); len(s.saved.Tail.files()) > 2; h++ {
		if h == 200 {
			t.Fatal("the keys on disk have not expired")
		}
		c.Store(at(h) + 10)
		mustSend(t, s, "", 0, one("/a", 1))
		settle(s)
	}
	second := mustReadArchive(backupOf(t, s))
	if flaw, lacks := second.Flaw(), second.Lacks(first); flaw != "" || lacks != nil {
		t.Errorf("the backup has the flaw %q, and beside the first: %v", flaw, lacks)
	}
}
