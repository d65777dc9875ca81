//go:build linux

package spool

import (
	"os"
	"os/exec"
	"testing"
)

// startWorker starts a process that has some files open, and is named as a worker of nginx.
func (s *shop) startWorker(files ...*os.File) (stop func()) {
	worker := exec.Command("sh", "-c", "echo; read line")
	worker.Args[0], worker.ExtraFiles = "nginx: worker process", files
	input, err := worker.StdinPipe()
	s.check(err)
	output, err := worker.StdoutPipe()
	s.check(err)
	s.check(worker.Start())
	_, err = output.Read(make([]byte, 1))
	s.check(err)
	stop = func() { input.Close(); _ = worker.Wait() }
	s.Cleanup(stop)
	return stop
}

func TestAnOldWorkerIsABreakForAReaderThatCannotWatchItsFile(t *testing.T) {
	t.Parallel()
	for _, sawDeletion := range []bool{true, false} {
		s := newShop(t, t.TempDir())
		stop := s.startWorker(s.cache)
		s.check(os.Remove(s.path))
		if !sawDeletion {
			s.start()
		}
		s.expect("", "replaced")
		s.reloadCache()
		if sawDeletion {
			s.expect(s.write(lines("watched", 1)), "until it was reloaded")
			s.start()
			s.expect("", "old worker")
		} else {
			s.expect(s.write(lines("unwatched", 1)), "until it was reloaded", "old worker")
		}
		if !s.isStalled() {
			t.Error("it passes for caught up")
		}
		stop()
		s.expect("", "old worker")
		s.start()
		s.expect(s.write(lines("later", 1)))
		if s.isStalled() {
			t.Error("the doubt outlasts the worker")
		}
	}
}

func TestHiddenProcessesMayHaveAnEarlierFileOpen(t *testing.T) {
	if !(earlierFile{Inode: 1}).mayBeOpen(t.TempDir(), "/cache.spool") {
		t.Error("an empty list of processes shows that no worker is left")
	}
}

// It runs alone, since the workers of other tests have the same master.
func TestAWorkerFromBeforeTheSetUpIsABreakUntilItEnds(t *testing.T) {
	s := newShop(t, t.TempDir())
	note := func(want bool) {
		if found, err := NoteOldWorkers(s.path); found != want || err != nil {
			t.Fatalf("old workers were found: %t (%v)", found, err)
		}
	}
	stop := s.startWorker()
	note(true)
	s.expect(s.write(lines("new", 1)), "old worker")
	if !s.isStalled() {
		t.Error("it passes for caught up")
	}
	stop()
	s.expect("", "old worker")
	s.startWorker(s.cache)
	note(false)
	s.expect(s.write(lines("later", 1)))
}

func TestAnOldWorkerOutlastsThePositionOrTheHeader(t *testing.T) {
	t.Parallel()
	for reason, lose := range map[string]func(s *shop){
		"outbox is new": func(s *shop) { s.at = Position{} },
		"emptied":       func(s *shop) { s.check(os.Truncate(s.path, 0)) },
	} {
		s := newShop(t, t.TempDir())
		s.startWorker(s.cache)
		s.check(os.Remove(s.path))
		s.expect("", "replaced")
		s.reloadCache()
		s.expect(s.write(lines("new", 1)), "until it was reloaded")
		lose(s)
		s.start()
		s.expect("", reason, "old worker")
		if !s.isStalled() {
			t.Errorf("it passes for caught up after %q", reason)
		}
	}
}

func TestALaterFileWithTheSpoolsNumberIsNotTheSpool(t *testing.T) {
	t.Parallel()
	for _, isLater := range []bool{false, true} {
		s := newShop(t, t.TempDir())
		if s.at.Born == 0 {
			t.Skip("this file system has no times of birth")
		}
		s.startWorker(s.cache)
		s.check(os.Rename(s.path, s.path+".1"))
		if isLater {
			s.at.Born--
		}
		s.start()
		s.expect("", "replaced")
		s.reloadCache()
		s.write(lines("new", 1))
		s.drain()
		if s.isStalled() == isLater {
			t.Errorf("the worker's file is a later one, and the reader waits for it: both %t", isLater)
		}
	}
}
