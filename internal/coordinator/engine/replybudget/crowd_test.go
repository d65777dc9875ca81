package replybudget

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/coordinator/answer"
)

// A crowd puts large questions to a budget, in a bubble of synctest.
type crowd struct {
	*Budget
	life context.Context
	// bytes is the size of each answer, and keeps that of the outcome from which it is worded.
	bytes, keeps int
	// dir is where replies are parked. Without one, no file can be made.
	dir string
	// wording is how long a reply takes to word.
	wording time.Duration
}

const crowdLimit = 10 << 20

func inCrowd(t *testing.T, bytes, keeps int, test func(*testing.T, crowd)) {
	synctest.Test(t, func(t *testing.T) {
		life, stop := context.WithCancel(t.Context())
		c := crowd{New(), life, bytes, keeps, "", 0}
		c.SetLimit(crowdLimit)
		test(t, c)
		stop()
		time.Sleep(time.Second)
		c.mu.Lock()
		defer c.mu.Unlock()
		if b := c.Budget; b.bytes+len(b.byAsker)+len(b.large)+len(b.waiting)+len(b.turns) != 0 {
			t.Errorf("%d bytes are still held, by %v", b.bytes, b.byAsker)
		}
	})
}

// ask holds an answer for so long, unless it is hung up on.
func (c crowd) ask(asker string, reading time.Duration) error {
	ctx, hangUp := context.WithCancel(c.life)
	defer hangUp()
	ctx, done, err := c.Attend(ctx, asker, 100, hangUp)
	if err != nil {
		return err
	}
	defer done()
	reserve := func(ctx context.Context, _ bool) error {
		return ReserveKeeping(ctx, c.bytes, new(answer.Outcome), c.keeps)
	}
	if err := Persist(ctx, reserve); err != nil {
		return err
	}
	worded := Wording(ctx)
	time.Sleep(c.wording)
	worded()
	Park(ctx, c.dir, []byte(asker))
	select {
	case <-ctx.Done():
	case <-time.After(reading):
	}
	return ctx.Err()
}

// pester starts so many askers, which keep asking without waiting for their answers.
func (c crowd) pester(askers int, every, reading time.Duration) {
	for i := range askers {
		go func() {
			for time.Sleep(time.Duration(i) * 7 * time.Millisecond); c.life.Err() == nil; time.Sleep(every) {
				go c.ask(fmt.Sprint("pest", i), reading)
			}
		}()
	}
}

func TestManyAskersWhoNeverReadDoNotGetAnothersAnswersDropped(t *testing.T) {
	t.Parallel()
	const askers, quickly = 12, 50 * time.Millisecond
	for name, s := range map[string]struct {
		bytes, keeps int
		reading      time.Duration
	}{
		"one answer fits":                  {crowdLimit * 3 / 4, 0, time.Hour},
		"three answers fit":                {crowdLimit * 3 / 10, 0, time.Hour},
		"their outcomes fill the queue":    {crowdLimit * 3 / 4, crowdLimit / 8, time.Hour},
		"they leave before they are found": {crowdLimit * 3 / 4, 0, slowReader - 100*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			inCrowd(t, s.bytes, s.keeps, func(t *testing.T, c crowd) {
				if err := c.ask("regular", quickly); err != nil {
					t.Fatal(err)
				}
				c.pester(askers, 900*time.Millisecond, s.reading)
				for i := range 20 {
					time.Sleep(700 * time.Millisecond)
					if err := c.ask("regular", quickly); err != nil {
						t.Errorf("a regular asker's answer %d: %v", i, err)
					}
				}
				// By now each of the crowd has been tried, and so can be told from a newcomer.
				for i := range 10 {
					time.Sleep(700 * time.Millisecond)
					if err := c.ask(fmt.Sprint("newcomer", i), quickly); err != nil {
						t.Errorf("newcomer %d: %v", i, err)
					}
				}
			})
		})
	}
}

func TestAQuickReaderDoesNotKeepOthersFromTheRoom(t *testing.T) {
	t.Parallel()
	inCrowd(t, crowdLimit*3/4, 0, func(t *testing.T, c crowd) {
		c.pester(1, 20*time.Millisecond, 50*time.Millisecond)
		for i := range 5 {
			time.Sleep(700 * time.Millisecond)
			if err := c.ask("another", slowReader*9/10); err != nil {
				t.Errorf("answer %d: %v", i, err)
			}
		}
	})
}
