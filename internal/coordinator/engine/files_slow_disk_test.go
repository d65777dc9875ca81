package engine

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/core/item"
)

const slowSync = 400 * time.Millisecond

// withSlowDisk returns an engine whose disk works on so many syncs at a time.
func withSlowDisk(t *testing.T, atOnce int) (*Engine, *store) {
	s, busy := &store{records: map[string][]byte{}}, make(chan struct{}, atOnce)
	e := s.start(t, t.TempDir())
	check(t, e.answerOnce(t))
	e.saveFiles(true)
	e.syncFile = func(*os.File) error {
		busy <- struct{}{}
		time.Sleep(slowSync)
		<-busy
		return nil
	}
	t.Cleanup(func() { e.heads.turn <- struct{}{} })
	return e, s
}

// wantTrusted fails unless the next process would keep the view that was saved at first. It does only beside the heads of every answer.
// Those are no longer due once their write begins, so the answers must also have waited for its sync.
func (s *store) wantTrusted(t *testing.T, e *Engine, took time.Duration) {
	t.Helper()
	if _, due := e.scheduler.UnsavedHeads(false); due || took < slowSync {
		t.Error("an answer has left without its heads")
	}
	s.wantViews(t, e, 1)
}

// crowd answers so many questions like q at once, each with a view of its own. It returns how long the last took to leave.
func (e *Engine) crowd(t *testing.T, size int, q schedule.Question) time.Duration {
	start, questions := time.Now(), make([]schedule.Question, size)
	e.locked(func(now time.Time) {
		for i := range questions {
			questions[i] = q
			questions[i].K, questions[i].Selection = 1, item.Selection{Prefix: fmt.Sprint("/", i, "/")}
			answerFromNothing(e.scheduler, now, &questions[i], "a")
		}
	})
	var askers sync.WaitGroup
	for i := range questions {
		askers.Go(func() {
			answered := make(chan schedule.Answer, 1)
			answered <- schedule.Answer{}
			if _, err := e.await(t.Context(), &questions[i], answered); err != nil {
				t.Error(err)
			}
		})
	}
	askers.Wait()
	return time.Since(start)
}

// The disk works, but a file for each of a crowd's views would take longer than the patience.
func TestASlowDiskLeavesTheViewsThatItHasSaved(t *testing.T) {
	for name, c := range map[string]struct{ atOnce, views int }{"syncs overlap": {1000, 200}, "syncs take turns": {1, 100}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e, s := withSlowDisk(t, c.atOnce)
				s.wantTrusted(t, e, e.crowd(t, c.views, schedule.Question{}))
			})
		})
	}
}

// The disk never stands still, but a file for each view would take it longer than the patience.
func TestADiskThatIsSlowOverOneGroupIsWaitedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, s := withSlowDisk(t, 1)
		slow := e.syncFile
		e.syncFile = func(f *os.File) error { return errors.Join(slow(f), slow(f)) }
		s.wantTrusted(t, e, e.crowd(t, 32, schedule.Question{}))
	})
}

func TestAStreamOfAnswersDoesNotQueueUpForASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, _ := withSlowDisk(t, 1)
		var askers sync.WaitGroup
		for range 100 {
			askers.Go(func() {
				if took := e.crowd(t, 1, schedule.Question{}); took > 2*slowSync {
					t.Errorf("an answer waited %v", took)
				}
			})
			time.Sleep(slowSync / 3)
		}
		askers.Wait()
	})
}

func TestASlowDiskTakesNoAnswerPastItsDeadline(t *testing.T) {
	for _, c := range []struct{ wait, waited, most time.Duration }{
		{0, 0, 70 * time.Second}, {0, 30 * time.Second, 40 * time.Second}, {10 * time.Second, 0, 30 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			e, s := withSlowDisk(t, 1)
			e.syncFile = func(*os.File) error {
				time.Sleep(200 * slowSync)
				return nil
			}
			if took := e.crowd(t, 200, schedule.Question{Wait: c.wait, Waited: c.waited}); took > c.most-sharedPatience {
				t.Errorf("with a wait of %v, after %v elsewhere, the last answer took %v", c.wait, c.waited, took)
			}
			s.wantNewestHeads(t, e)
		})
	}
}

func TestADiskThatHangsInACrowdIsGivenUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, s := withSlowDisk(t, 1000)
		slow := e.syncFile
		e.syncFile = func(f *os.File) error {
			<-t.Context().Done()
			return slow(f)
		}
		if took := e.crowd(t, 64, schedule.Question{}); took > slowSync+diskPatience {
			t.Errorf("the last answer took %v", took)
		}
		s.wantNewestHeads(t, e)
	})
}

// A file for each view would take longer than the questions may.
func TestADiskThatIsAMinuteBehindLeavesTheViewsThatItHasSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, s := withSlowDisk(t, 1)
		s.wantTrusted(t, e, e.crowd(t, 200, schedule.Question{}))
	})
}

func TestAViewThatCouldNotBeSavedIsSavedLater(t *testing.T) {
	s := &store{records: map[string][]byte{}}
	e := s.start(t, t.TempDir())
	answerFromNothing(e.scheduler, time.Now(), &schedule.Question{K: 1, Selection: item.Selection{Depth: 1}}, "a")
	check(t, e.saveHeads(t.Context()))
	undo := e.fill()
	e.saveFiles(true)
	undo()
	e.saveFiles(true)
	s.wantViews(t, e, 1)
}
