package replybudget

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
)

// work reserves room, works and is read for so long, and returns what the asker gets.
func work(ctx context.Context, b *Budget, asker string, bytes int, working, reading time.Duration) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	ctx, done, err := b.Attend(ctx, asker, 100, hangUp)
	if err != nil {
		return err
	}
	defer done()
	ready := Wording(ctx)
	if err := ReserveWork(ctx, bytes); err != nil {
		return err
	}
	for _, takes := range []time.Duration{working, reading} {
		select {
		case <-ctx.Done():
		case <-time.After(takes):
		}
		ready()
	}
	return ctx.Err()
}

func TestWorkKeepsToItsHalfAndALargeRequestGetsIn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit = 20 << 20
		b := New()
		b.SetLimit(limit)
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for i := range 40 {
			go func() {
				for time.Sleep(time.Duration(i) * 77 * time.Millisecond); ctx.Err() == nil; time.Sleep(time.Second) {
					err := work(ctx, b, fmt.Sprint(i), limit/20, 3*slowReader, 0)
					b.mu.Lock()
					held := b.workBytes
					b.mu.Unlock()
					if held > limit/2 || errors.Is(err, context.Canceled) && ctx.Err() == nil {
						t.Errorf("%d bytes are held, and a request that was not yet answered got %v", held, err)
					}
				}
			}()
		}
		time.Sleep(10 * time.Second)
		began := time.Now()
		for ; errors.Is(work(ctx, b, "large", limit/2, 0, 0), schedule.ErrBusy); time.Sleep(time.Second) {
			if time.Since(began) > time.Minute {
				t.Fatal("the large request is still refused")
			}
		}
		stop()
		time.Sleep(time.Minute)
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.bytes+b.workBytes+len(b.workByAsker)+len(b.large) != 0 {
			t.Errorf("%d bytes are still held, by %v", b.bytes, b.byAsker)
		}
	})
}

func TestAnUnreadReplyGivesUpItsRoomForWork(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, unread := New(), make(chan error)
		b.SetLimit(1 << 20)
		go func() { unread <- work(t.Context(), b, "slow", 2<<20, 0, time.Hour) }()
		time.Sleep(2 * slowReader)
		if err := work(t.Context(), b, "other", 200<<10, 0, 0); err != nil || <-unread == nil {
			t.Errorf("it got %v, and not the room of the unread reply", err)
		}
	})
}

// Each request takes all the room for a tenth of a second, and one that is refused is asked again a second later.
func TestRoomIsNotKeptIdleForRequestsThatAreAway(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b, began := New(), time.Now()
		b.SetLimit(2 << 20)
		var asking sync.WaitGroup
		served := make([]int, 20)
		for i := range served {
			asking.Go(func() {
				for time.Sleep(time.Duration(i) * 37 * time.Millisecond); time.Since(began) < time.Minute; {
					asked := time.Now()
					if work(t.Context(), b, fmt.Sprint(i), 1<<20, 100*time.Millisecond, 0) == nil {
						served[i]++
					} else if time.Since(asked) >= time.Second {
						t.Error("a refusal has taken a second")
					} else {
						time.Sleep(time.Second)
					}
				}
			})
		}
		asking.Wait()
		if slices.Min(served) < 20 {
			t.Errorf("of 600 turns the askers got %v", served)
		}
	})
}

func TestAVeryLargeRequestAndSmallOnesWithLongWaitsLetEachOtherIn(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := New()
		b.SetLimit(16 << 20)
		var asking sync.WaitGroup
		for i, bytes := range []int{300 << 10, 20 << 20, 300 << 10} {
			asking.Go(func() {
				if err := work(t.Context(), b, fmt.Sprint(i), bytes, time.Hour, 0); err != nil {
					t.Errorf("request %d got %v", i, err)
				}
			})
			time.Sleep(time.Second)
		}
		asking.Wait()
	})
}
