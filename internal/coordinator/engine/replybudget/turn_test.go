package replybudget

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/knownbug"
)

// None of the askers has been seen before, so the budget learns which of them reads only by giving each its turn.
func TestANewAskerIsAnsweredDuringACrowdsFirstTurn(t *testing.T) {
	t.Parallel()
	inCrowd(t, crowdLimit*3/4, 0, func(t *testing.T, c crowd) {
		c.pester(12, 900*time.Millisecond, time.Hour)
		time.Sleep(100 * time.Millisecond)
		if err := c.ask("newcomer", 50*time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}

// askAmongStrangers has so many new askers put one question each. Every fifth reads its answer, and it returns how many of those got none.
func askAmongStrangers(t *testing.T, askers int, dir string) int32 {
	var failed atomic.Int32
	inCrowd(t, crowdLimit*3/4, 0, func(t *testing.T, c crowd) {
		c.dir = dir
		var readers sync.WaitGroup
		for i := range askers {
			time.Sleep(7 * time.Millisecond)
			if i%5 < 4 {
				go c.ask(fmt.Sprint(i), time.Hour)
				continue
			}
			readers.Go(func() {
				began := time.Now()
				if c.ask(fmt.Sprint(i), time.Millisecond) != nil {
					failed.Add(1)
				}
				if took := time.Since(began); took > longPatience+time.Second {
					t.Errorf("an answer has waited for %v", took)
				}
			})
		}
		readers.Wait()
	})
	return failed.Load()
}

func TestNewAskersAreAnsweredAmongTwentyWhoDoNotRead(t *testing.T) {
	t.Parallel()
	if failed := askAmongStrangers(t, 25, ""); failed > 0 {
		t.Errorf("%d readers got no answer", failed)
	}
}

func TestNoAnswerWaitsForRoomBeyondAMinuteAfterItsRequest(t *testing.T) {
	t.Parallel()
	askAmongStrangers(t, 150, "")
}

func TestNewAskersAreAnsweredAmongAHundredWhoDoNotRead(t *testing.T) {
	t.Parallel()
	if failed := askAmongStrangers(t, 125, t.TempDir()); failed > 0 {
		t.Errorf("%d readers got no answer", failed)
	}
}

func TestNewAskersAreAnsweredAmongAHundredWithNoDisk(t *testing.T) {
	if knownbug.Open(t, 1812, "readers got no answer") {
		return
	}
	if failed := askAmongStrangers(t, 125, ""); failed > 0 {
		t.Errorf("%d readers got no answer", failed)
	}
}

func TestAnAskerIsAnsweredWhenACrowdOfQuickReadersStopsReading(t *testing.T) {
	t.Parallel()
	inCrowd(t, crowdLimit*3/4, 0, func(t *testing.T, c crowd) {
		for i := range 12 {
			if err := c.ask(fmt.Sprint("pest", i), time.Millisecond); err != nil {
				t.Fatal(err)
			}
		}
		c.pester(12, 900*time.Millisecond, time.Hour)
		time.Sleep(100 * time.Millisecond)
		if err := c.ask("newcomer", 50*time.Millisecond); err != nil {
			t.Error(err)
		}
	})
}

// However long new askers wait, they do not pile up ahead of one that is known to read.
func TestAQuickReaderPassesACrowdThatWaitsForItsFirstTurn(t *testing.T) {
	t.Parallel()
	inCrowd(t, crowdLimit*3/4, 0, func(t *testing.T, c crowd) {
		if err := c.ask("regular", time.Millisecond); err != nil {
			t.Fatal(err)
		}
		c.pester(40, 900*time.Millisecond, time.Hour)
		for range 20 {
			time.Sleep(1700 * time.Millisecond)
			began := time.Now()
			if err := c.ask("regular", time.Millisecond); err != nil || time.Since(began) > roomPatience {
				t.Errorf("after %v: %v", time.Since(began), err)
			}
		}
	})
}

func TestADiskThatHangsCostsNoReply(t *testing.T) {
	t.Parallel()
	inCrowd(t, crowdLimit*3/4, 0, func(t *testing.T, c crowd) {
		c.writeFile = func(string, []byte, int) *os.File {
			<-c.life.Done()
			return nil
		}
		var answered atomic.Int32
		for i := range 20 {
			go func() {
				if c.ask(fmt.Sprint(i), 100*time.Millisecond) == nil {
					answered.Add(1)
				}
			}()
		}
		time.Sleep(2 * roomPatience)
		if answered.Load() < 20 {
			t.Errorf("%d of 20 were answered", answered.Load())
		}
	})
}

func TestACrowdThatKeepsAskingGainsNothingFromTheDisk(t *testing.T) {
	t.Parallel()
	inCrowd(t, crowdLimit*3/4, 0, func(t *testing.T, c crowd) {
		c.dir = t.TempDir()
		c.pester(50, 900*time.Millisecond, time.Hour)
		for i := range 10 {
			time.Sleep(1700 * time.Millisecond)
			if err := c.ask(fmt.Sprint("newcomer", i), time.Millisecond); err != nil {
				t.Error(err)
			}
		}
	})
}

func TestNobodyIsHungUpOnForTheTimeThatTheirReplyTookToWord(t *testing.T) {
	t.Parallel()
	inCrowd(t, crowdLimit*3/4, 0, func(t *testing.T, c crowd) {
		c.wording = 2 * slowReader
		var askers sync.WaitGroup
		for i := range 5 {
			askers.Go(func() {
				if err := c.ask(fmt.Sprint(i), 500*time.Millisecond); err != nil {
					t.Errorf("asker %d: %v", i, err)
				}
			})
		}
		askers.Wait()
	})
}
