package branch

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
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
