package engine

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/item"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// started returns an engine on a folder, as after a kill of any that was there before.
func started(t *testing.T, dir string) *Engine {
	t.Helper()
	e, err := New(Config{Dir: dir, Secret: item.Secret{1}, Plan: TPUT, Counters: []string{"requests"}})
	check(t, err)
	check(t, e.Load())
	return e
}

func (e *Engine) answerOnce(t *testing.T) error {
	answerFromNothing(e.scheduler, time.Now(), &schedule.Question{K: 1}, "a")
	return e.saveHeads(t.Context())
}

// withSavedHeads returns an engine that has saved a view, and the file of the heads.
func withSavedHeads(t *testing.T) (e *Engine, path string) {
	e = started(t, t.TempDir())
	check(t, e.answerOnce(t))
	e.saveFiles(true)
	return e, filepath.Join(e.viewsDir(), schedule.HeadsFile)
}

// fill makes every sync of a file fail, until undo is called.
func (e *Engine) fill() (undo func()) {
	e.syncFile = func(*os.File) error { return syscall.ENOSPC }
	return func() { e.syncFile = (*os.File).Sync }
}

// block keeps a file from being replaced, until undo puts the old one back.
func block(t *testing.T, path string) (undo func()) {
	aside := filepath.Join(t.TempDir(), "aside")
	check(t, errors.Join(os.Rename(path, aside), os.MkdirAll(filepath.Join(path, "full"), 0o700)))
	return func() { check(t, errors.Join(os.RemoveAll(path), os.Rename(aside, path))) }
}

func wantViewsAfterAKill(t *testing.T, e *Engine, want int) {
	t.Helper()
	for range 2 {
		if got := started(t, e.config.Dir).scheduler.Usage().Views; got != want {
			t.Errorf("the next process has %d views, want %d", got, want)
		}
	}
}

func TestHeadsThatCouldNotBeSavedLeaveNoOlderReportsInUse(t *testing.T) {
	e, _ := withSavedHeads(t)
	undo := e.fill()
	check(t, e.answerOnce(t))
	undo()
	wantViewsAfterAKill(t, e, 0)
}

func TestHeadsAreSavedAgainOnceTheDiskHasRoom(t *testing.T) {
	e, path := withSavedHeads(t)
	undo := e.fill()
	check(t, e.answerOnce(t))
	undo()
	e.heads.turn <- struct{}{}
	e.heads.failed = e.heads.failed.Add(-resaveEvery)
	check(t, e.writeHeads(false))
	_, err := os.Stat(path)
	check(t, err)
	wantViewsAfterAKill(t, e, 1)
}

func TestDamagedHeadsLeaveNoOlderReportsInUse(t *testing.T) {
	e, path := withSavedHeads(t)
	check(t, os.WriteFile(filepath.Join(e.viewsDir(), ".heads1"), nil, 0o600))
	wantViewsAfterAKill(t, e, 1)
	check(t, os.Truncate(path, 0))
	wantViewsAfterAKill(t, e, 0)
}

func TestNoAnswerLeavesThatCanBeNeitherSavedNorDisowned(t *testing.T) {
	e, _ := withSavedHeads(t)
	undo := block(t, e.viewsDir())
	check(t, errors.Join(os.RemoveAll(e.viewsDir()), os.WriteFile(e.viewsDir(), nil, 0o600)))
	for range 2 {
		if err := e.answerOnce(t); !errors.Is(err, ErrDisk) {
			t.Errorf("on a disk that takes no change: %v", err)
		}
	}
	undo()
	check(t, e.answerOnce(t))

	e.heads.turn <- struct{}{}
	e.heads.patience = time.Millisecond
	if err := e.answerOnce(t); !errors.Is(err, ErrDisk) {
		t.Errorf("on a disk that hangs: %v", err)
	}
}

func TestARefusalDoesNotWaitForTheDisk(t *testing.T) {
	e := started(t, t.TempDir())
	e.heads.turn <- struct{}{}
	e.heads.patience = time.Hour
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	q, answered := &schedule.Question{K: 1}, make(chan schedule.Answer, 1)
	answered <- schedule.Answer{Question: q, Err: schedule.ErrBusy}
	if _, err := e.await(ctx, q, answered); !errors.Is(err, schedule.ErrBusy) || ctx.Err() != nil {
		t.Errorf("got %v, and the asker's patience ended with %v", err, ctx.Err())
	}
}
