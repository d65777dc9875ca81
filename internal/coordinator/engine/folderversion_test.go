package engine

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/item"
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

// wantNewestHeads demands that a kill would leave the views, and what the last answer has heard of each branch.
func (s *store) wantNewestHeads(t *testing.T, e *Engine) {
	t.Helper()
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(e.config.Dir)))
	heads := func(e *Engine) string {
		var text strings.Builder
		e.locked(func(time.Time) { check(t, e.scheduler.HeadsInParts(1)[0].Write(&text)) })
		return text.String()
	}
	for range 2 {
		if next := s.start(t, dir); next.scheduler.Usage().Views == 0 || heads(next) != heads(e) {
			t.Errorf("the next process has %d views and the heads %x, want %x", next.scheduler.Usage().Views, heads(next), heads(e))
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
		s.wantNewestHeads(t, e)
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
	s.wantNewestHeads(t, e)

	// What the next process learns is safe again at once.
	e = s.start(t, e.config.Dir)
	check(t, e.answerOnce(t))
	e.saveFiles(true)
	s.wantViews(t, e, 1)
}

// The disk has stopped in the write of a new version, which lands after an answer has left.
func TestAVersionThatLandsLateIsVoidToo(t *testing.T) {
	e, s := withEtcd(t)
	e.hang()
	check(t, e.answerOnce(t))
	number := e.heads.version.nextIfDoubted()
	check(t, e.answerOnce(t))
	e.saveVersion(number)
	s.wantNewestHeads(t, e)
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

func TestViewsUnderADamagedVersionAreDropped(t *testing.T) {
	e, s := withEtcd(t)
	check(t, os.Truncate(filepath.Join(e.config.Dir, versionFile), 3))
	s.wantViews(t, e, 0)
}

func TestViewsFromBeforeVersionsAreKept(t *testing.T) {
	e, s := withEtcd(t)
	check(t, os.Remove(filepath.Join(e.config.Dir, versionFile)))
	s.wantViews(t, e, 1)
}

// Etcd loses its disk while the coordinator runs, and answers go on under the void version.
func TestAnEtcdThatHasLostTheVoidVersionIsToldAgain(t *testing.T) {
	e, s := withEtcd(t)
	e.hang()
	check(t, e.answerOnce(t))
	clear(s.records)
	check(t, e.answerOnce(t))
	s.wantNewestHeads(t, e)
}

// Etcd loses its disk after the last answer, and the coordinator is killed some seconds later.
func TestAnEtcdThatHasLostTheVoidVersionIsToldAgainWithoutAnAnswer(t *testing.T) {
	e, s := withEtcd(t)
	e.hang()
	check(t, e.answerOnce(t))
	clear(s.records)
	e.repeatVoid(t.Context())
	s.wantNewestHeads(t, e)
}

// Etcd goes back after the last answer, and the coordinator is killed before it can tell etcd again.
// Its twin never gave that answer. All that survives of the two is the same, so no start can know.
func TestAVoidVersionThatEtcdHasLostLeavesTheSameBytesAsNoAnswer(t *testing.T) {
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
	s.wantNewestHeads(t, e)
	s.records = backup
	if !maps.Equal(survivors(), twin) {
		t.Error("something shows the answer, so the next process should drop its views")
	}
}

func TestViewsAreDroppedIfEtcdLacksSomeOfTheHeads(t *testing.T) {
	for _, spoil := range []func(s *store, id string){
		func(s *store, id string) { delete(s.records, headsKey+id+"/07") },
		func(s *store, id string) { s.records[voidKey+id] = []byte("1") }, // as 4b159d91 wrote it
	} {
		e, s := withEtcd(t)
		e.hang()
		check(t, e.answerOnce(t))
		spoil(s, e.heads.version.id)
		s.wantViews(t, e, 0)
	}
}

func TestEtcdKeepsNoHeadsOnceTheDiskIsWell(t *testing.T) {
	e, s := withEtcd(t)
	undo := e.hang()
	check(t, e.answerOnce(t))
	undo()
	check(t, e.awaitDisk(t.Context()))
	e.repeatVoid(t.Context())
	check(t, e.answerOnce(t))
	s.wantNewestHeads(t, e)
	for key, value := range s.records {
		if strings.HasPrefix(key, headsKey) && value != nil {
			t.Errorf("etcd still has %s", key)
		}
	}
}

func TestViewsOutliveARestartOnADiskThatRefusesEveryWrite(t *testing.T) {
	e, s := withEtcd(t)
	e.fill()
	check(t, e.answerOnce(t))
	s.wantNewestHeads(t, e)
}

// The disk takes the heads again, but no new version, so the next process would pass them over.
func TestNoAnswerLeavesThroughTheDiskUnderAVoidVersion(t *testing.T) {
	e, s := withEtcd(t)
	undo := e.hang()
	check(t, e.answerOnce(t))
	undo()
	block(t, filepath.Join(e.config.Dir, versionFile))
	s.down = true
	if err := e.answerOnce(t); !errors.Is(err, ErrDisk) {
		t.Errorf("got %v", err)
	}
}
