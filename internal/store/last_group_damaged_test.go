package store

import (
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/knownbug"
)

// The power fails just after a batch is acknowledged, so that only what was synced is on the disk, and one bit of that batch is wrong.
// The folder may be called damaged, or the branch behind. It must not pass for one that never had the batch.
func TestDamageToTheLastAcknowledgedBatchIsNotATornWrite(t *testing.T) {
	if knownbug.Open(t, 13) {
		return
	}
	c, d := newClock(), newDisk(nil)
	opts := testOptions(d, c)
	opts.limits = defaultLimits
	s := mustOpen(t, opts)
	mustSend(t, s, "", 0, one("/a", 1))
	settle(s)
	mustSend(t, s, "", 0, one("/the-last-batch", 1000))

	files, flipped := image{}, false
	d.mu.Lock()
	for name, n := range d.syncedNames {
		files[name] = slices.Clone(n.synced)
		if at := strings.Index(string(n.synced), "/the-last-batch"); at >= 0 && !flipped && strings.HasPrefix(path.Base(name), logKind) {
			files[name][at], flipped = files[name][at]^1, true
		}
	}
	d.mu.Unlock()
	if !flipped {
		t.Fatal("the batch is in no log")
	}

	opts.FS = newDisk(files)
	s, err := openAgreed(opts)
	if err != nil {
		return
	}
	defer s.Close()
	if got, err := valueOf(s, "/the-last-batch", 0, 0); got != 1000 && !s.Health().Behind {
		t.Errorf("the branch starts with %d of an acknowledged 1000 (%v), and says %+v", got, err, s.Health())
	}
}
