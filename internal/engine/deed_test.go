package engine

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/item"
)

// A store is etcd. While it is down, it loses its replies.
type store struct {
	sync.Mutex
	records map[string][]byte
	down    bool
}

func (s *store) Update(_ context.Context, key string, change func([]byte) ([]byte, error)) (err error) {
	s.Lock()
	defer s.Unlock()
	s.records[key], err = change(s.records[key])
	if s.down {
		return errors.New("etcd is down")
	}
	return err
}

func (s *store) start(t *testing.T, dir string) *Engine {
	t.Helper()
	e, err := New(Config{Dir: dir, Shared: s.Update, Secret: item.Secret{1}, Plan: TPUT, Counters: []string{"requests"}})
	check(t, err)
	check(t, e.Load())
	return e
}

// wantViews starts on a copy of an engine's folder, which is what a kill would leave.
func (s *store) wantViews(t *testing.T, e *Engine, want int) {
	t.Helper()
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(e.config.Dir)))
	for range 2 {
		if got := s.start(t, dir).scheduler.Usage().Views; got != want {
			t.Errorf("the next process has %d views, want %d", got, want)
		}
	}
}

// withEtcd returns an engine that has saved a view, which a kill would not lose.
func withEtcd(t *testing.T) (*Engine, *store) {
	s := &store{records: map[string][]byte{}}
	e := s.start(t, t.TempDir())
	check(t, e.answerOnce(t))
	e.saveFiles(true)
	s.wantViews(t, e, 1)
	return e, s
}

func (e *Engine) hang() (undo func()) {
	e.heads.turn <- struct{}{}
	e.heads.patience = time.Millisecond
	return func() {
		e.heads.patience = time.Minute
		<-e.heads.turn
	}
}

func TestACoordinatorWhoseDiskHangsStillRanks(t *testing.T) {
	e, s := withEtcd(t)
	for range 2 {
		undo := e.hang()
		check(t, e.answerOnce(t))
		// Only the first answer waits.
		e.heads.patience = time.Hour
		check(t, e.answerOnce(t))
		s.wantViews(t, e, 0)
		undo()
		check(t, e.awaitDisk(t.Context()))
		s.wantViews(t, e, 1)
	}
}

func TestACoordinatorWhoseDiskTakesNoChangeStillRanks(t *testing.T) {
	e, s := withEtcd(t)
	undo := block(t, e.viewsDir())
	check(t, errors.Join(os.RemoveAll(e.viewsDir()), os.WriteFile(e.viewsDir(), nil, 0o600)))
	check(t, e.answerOnce(t))
	_ = e.awaitDisk(t.Context())
	undo()
	s.wantViews(t, e, 0)

	// What the next process learns is safe again at once.
	e = s.start(t, e.config.Dir)
	check(t, e.answerOnce(t))
	e.saveFiles(true)
	s.wantViews(t, e, 1)
}

// The disk has stopped in the write of a new deed, which lands after an answer has left.
func TestADeedThatLandsLateIsVoidToo(t *testing.T) {
	e, s := withEtcd(t)
	e.hang()
	check(t, e.answerOnce(t))
	number := e.heads.deed.nextIfDoubted()
	check(t, e.answerOnce(t))
	e.saveDeed(number)
	s.wantViews(t, e, 0)
}

func TestNoAnswerLeavesThatNeitherTheDiskNorEtcdHasConfirmed(t *testing.T) {
	e, s := withEtcd(t)
	undo := e.hang()
	s.down = true
	for range 2 {
		if err := e.answerOnce(t); !errors.Is(err, ErrDisk) {
			t.Errorf("got %v", err)
		}
	}
	// The write has landed all the same.
	s.down = false
	undo()
	check(t, e.answerOnce(t))
	s.wantViews(t, e, 1)
}

func TestViewsUnderADamagedDeedAreDropped(t *testing.T) {
	e, s := withEtcd(t)
	check(t, os.Truncate(filepath.Join(e.config.Dir, deedName), 3))
	s.wantViews(t, e, 0)
}

func TestViewsFromBeforeDeedsAreKept(t *testing.T) {
	e, s := withEtcd(t)
	check(t, os.Remove(filepath.Join(e.config.Dir, deedName)))
	s.wantViews(t, e, 1)
}

// Etcd loses its disk while the coordinator runs, and answers go on under the void deed.
func TestAnEtcdThatHasLostTheVoidDeedIsToldAgain(t *testing.T) {
	e, s := withEtcd(t)
	e.hang()
	check(t, e.answerOnce(t))
	clear(s.records)
	check(t, e.answerOnce(t))
	s.wantViews(t, e, 0)
}

// Etcd loses its disk after the last answer, and the coordinator is killed some seconds later.
func TestAnEtcdThatHasLostTheVoidDeedIsToldAgainWithoutAnAnswer(t *testing.T) {
	e, s := withEtcd(t)
	e.hang()
	check(t, e.answerOnce(t))
	clear(s.records)
	e.repeatVoid(t.Context())
	s.wantViews(t, e, 0)
}

// Etcd goes back after the last answer, and the coordinator is killed before it can tell etcd again.
// Its twin never gave that answer. All that survives of the two is the same, so no start can know.
func TestAVoidDeedThatEtcdHasLostLeavesTheSameBytesAsNoAnswer(t *testing.T) {
	e, s := withEtcd(t)
	survivors := func() map[string]string {
		all := map[string]string{}
		check(t, filepath.WalkDir(e.config.Dir, func(path string, _ fs.DirEntry, err error) error {
			text, _ := os.ReadFile(path) // a folder has none
			all[path] = string(text)
			return err
		}))
		for key, value := range s.records {
			all[key] = string(value)
		}
		return all
	}
	twin, backup := survivors(), maps.Clone(s.records)
	e.hang()
	check(t, e.answerOnce(t))
	s.wantViews(t, e, 0)
	s.records = backup
	if !maps.Equal(survivors(), twin) {
		t.Error("something shows the answer, so the next process should drop its views")
	}
}
