package engine

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// withCopiedHeads returns an engine that has saved a view, and whose heads have since been at rest.
func withCopiedHeads(t *testing.T) *Engine {
	e, _ := withSavedHeads(t)
	e.heads.turn <- struct{}{}
	e.heads.stored = e.heads.stored.Add(-copyAfter)
	<-e.heads.turn
	check(t, e.awaitDisk(t.Context()))
	return e
}

func TestEitherFileOfHeadsStandsInForTheOther(t *testing.T) {
	for _, name := range headFiles {
		e := withCopiedHeads(t)
		check(t, os.WriteFile(filepath.Join(e.viewsDir(), name), []byte("damaged"), 0o600))
		wantViewsAfterAKill(t, e, 1)
	}
}

func TestViewsOutliveAnswersOnADiskWithNoRoomForANewFile(t *testing.T) {
	e := withCopiedHeads(t)
	room, err := os.Stat(filepath.Join(e.viewsDir(), headsCopy))
	check(t, err)
	check(t, e.answerOnce(t))
	e.syncFile = func(file *os.File) error {
		if info, _ := file.Stat(); !os.SameFile(info, room) || info.Size() > room.Size() {
			return syscall.ENOSPC
		}
		return nil
	}
	check(t, e.answerOnce(t))
	check(t, e.answerOnce(t))
	wantViewsAfterAKill(t, e, 1)
}

func TestACopyOfOlderHeadsStandsInForNothing(t *testing.T) {
	e := withCopiedHeads(t)
	check(t, e.answerOnce(t))
	check(t, os.Truncate(filepath.Join(e.viewsDir(), headFiles[0]), 0))
	wantViewsAfterAKill(t, e, 0)
}

func TestViewsOutliveARestartAfterTheDiskHasHung(t *testing.T) {
	e, s := withEtcd(t)
	e.hang()
	check(t, e.answerOnce(t))
	s.wantNewestHeads(t, e)
}

func TestWithNoEtcdViewsOutliveADiskThatRefusesEveryWrite(t *testing.T) {
	if knownbug.Open(t, 224, "the next process has 0 views") {
		return
	}
	e := withCopiedHeads(t)
	e.fill()
	check(t, e.answerOnce(t))
	wantViewsAfterAKill(t, e, 1)
}

func TestViewsOutliveABadSectorInTheHeadsOfABusyCoordinator(t *testing.T) {
	for half := range 2 {
		e := withCopiedHeads(t)
		check(t, e.answerOnce(t))
		path := filepath.Join(e.viewsDir(), headFiles[0])
		data, err := os.ReadFile(path)
		check(t, err)
		clear(data[half*len(data)/2:][:len(data)/2])
		check(t, os.WriteFile(path, data, 0o600))
		wantViewsAfterAKill(t, e, 1)
	}
}
