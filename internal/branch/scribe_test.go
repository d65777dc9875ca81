package branch

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/branch/store"
)

func TestAHungWriteHoldsUpOnlyTheRepliesOfOneSecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s scribe
		thawed, began, writes := make(chan struct{}), time.Now(), 0
		s.write(func() { <-thawed })
		s.write(func() { t.Error("two writes ran at once") })
		close(thawed)
		synctest.Wait()
		s.write(func() { writes++ })
		if took := time.Since(began); took != diskPatience || writes != 1 {
			t.Errorf("replies waited %v, and %d writes followed the thaw", took, writes)
		}
	})
}

func TestFeedsAreListedWhileTheirFileHangs(t *testing.T) {
	f := start(t).feeds
	// A write to a pipe waits for its reader.
	path, reported, listed := filepath.Join(f.dir, heardFile), make(chan error), make(chan struct{})
	check(t, syscall.Mkfifo(path, 0o600))
	go func() { reported <- f.report(feedID{name: "nginx"}, feedReport{}) }()
	go func() {
		for len(f.list()) == 0 {
			time.Sleep(time.Millisecond)
		}
		close(listed)
	}()
	select {
	case <-listed:
	case <-time.After(10 * time.Second):
		t.Error("the list waits for the disk")
	}
	_, err := os.ReadFile(path)
	check(t, err)
	check(t, <-reported)
}

func TestSnapshotsArePinnedWhileALossIsSaved(t *testing.T) {
	l := start(t).losses
	check(t, l.owe(debtOf(0, 5)))
	// A write to a pipe waits for its reader. The debt that comes first shows that the write is next.
	check(t, syscall.Mkfifo(l.path+temporarySuffix, 0o600))
	accepted, pinned := make(chan error), make(chan snapshot, 1)
	go func() { accepted <- l.acceptLoss(debtOf(0, 6)) }()
	for !slices.Contains(slices.Collect(maps.Values(l.store.Debts())), 6) {
		time.Sleep(time.Millisecond)
	}
	go func() { pinned <- l.pin(store.Heard{}) }()
	select {
	case snap := <-pinned:
		snap.Close()
		if !snap.Behind() || snap.accepted.Generation != 0 {
			t.Errorf("behind: %t, in generation %d", snap.Behind(), snap.accepted.Generation)
		}
	case <-time.After(10 * time.Second):
		t.Error("the snapshot waits for the disk")
	}
	pipe, err := os.OpenFile(l.path+temporarySuffix, os.O_RDWR, 0)
	check(t, err)
	defer pipe.Close()
	<-accepted // a pipe cannot be synced
}

// A coordinator would put a debt of the new generation back for good.
func TestNoSnapshotHasHalfOfAnAcceptedLoss(t *testing.T) {
	l := start(t).losses
	check(t, l.owe(debtOf(0, 5)))
	accepted := make(chan error, 1)
	go func() { accepted <- l.acceptLoss(debtOf(0, 5)) }()
	for len(accepted) == 0 && !t.Failed() {
		snap := l.pin(store.Heard{})
		snap.Close()
		if snap.Behind() != (snap.accepted.Generation == 0) {
			t.Errorf("behind: %t, in generation %d", snap.Behind(), snap.accepted.Generation)
		}
	}
	check(t, <-accepted)
}
