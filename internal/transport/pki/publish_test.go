package pki

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fernway/treetop/internal/sys/durable"
)

// The old key is revoked by the join, so a branch that kept it would be shut out.
func TestARenewalLeavesTheFileOfAJoinThatOvertookIt(t *testing.T) {
	for name, isLate := range map[string]bool{"saved at once": false, "saved once the disk has room": true} {
		t.Run(name, func(t *testing.T) {
			coordinator := copyOf(t, must(Init(t.TempDir())).Path(Coordinator))
			b, joined := join(t, coordinator, "b0", ""), join(t, coordinator, "b0", "")
			publish, full := b.publish, isLate
			b.publish = func(from, to string) error {
				if full {
					return syscall.ENOSPC
				}
				put(to, must(os.ReadFile(joined.path)))
				return publish(from, to)
			}
			must(0, renew(b, coordinator, ""))
			full = false
			b.latest()
			wantError(t, "afterwards", b.RenewalError(), "")
			if want := joined.Certificate(); !b.Certificate().Equal(want) || !must(Load(b.path)).Certificate().Equal(want) {
				t.Error("the renewal has put the old key back")
			}
		})
	}
}

func TestARenewalIsSavedOnlyOnceTheFileIsUnlocked(t *testing.T) {
	coordinator := copyOf(t, must(Init(t.TempDir())).Path(Coordinator))
	b := join(t, coordinator, "b0", "")
	file := must(lock(b.path, durable.Lock))
	must(0, renew(b, coordinator, ""))
	wantError(t, "during a join", b.RenewalError(), "only in memory")
	must(0, errors.Join(durable.Unlock(file), file.Close()))
	wantError(t, "after it", b.RenewalError(), "")
}

func TestABundleIsReplacedInAFolderThatAStoreHasLocked(t *testing.T) {
	coordinator := copyOf(t, must(Init(t.TempDir())).Path(Coordinator))
	b, joined := join(t, coordinator, "b0", ""), join(t, coordinator, "b0", "")
	defer must(lock(filepath.Dir(b.path), durable.Lock)).Close()
	must(0, renew(b, coordinator, ""))
	if err := b.RenewalError(); err != nil {
		t.Fatal("the renewal was not saved:", err)
	}
	must(0, publishJoin(joined.path, b.path))
	if !must(Load(b.path)).Certificate().Equal(joined.Certificate()) {
		t.Error("the join's bundle is not in place")
	}
}
