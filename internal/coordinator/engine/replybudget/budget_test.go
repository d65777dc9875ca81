package replybudget

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

func TestUnreadAnswersHoldUpOnlyTheirOwnAsker(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const limit = 10 << 20
	b := New()
	b.SetLimit(limit)
	attend := func(asker string, hangUp func()) (context.Context, func()) {
		ctx, done, err := b.Attend(t.Context(), asker, 100, hangUp)
		if err != nil {
			t.Fatal(err)
		}
		return ctx, done
	}
	unread, hangUp := context.WithCancel(t.Context())
	ctx, done := attend("slow", hangUp)
	context.AfterFunc(unread, done)
	if err := ReserveKeeping(ctx, 2*limit, nil, 0); err != nil {
		t.Fatalf("an answer that is alone: %v", err)
	}
	if _, _, err := b.Attend(t.Context(), "slow", 100<<10, nil); !errors.Is(err, schedule.ErrBusy) {
		t.Errorf("a long question: %v", err)
	}

	ctx, done = attend("slow", nil)
	if err := ReserveKeeping(ctx, 1000, nil, 0); err != nil {
		t.Errorf("a small answer: %v", err)
	}
	if err := ReserveKeeping(ctx, limit/2, nil, 0); !errors.Is(err, ErrUnread) || unread.Err() != nil {
		t.Errorf("a second large answer: %v; the first: %v", err, unread.Err())
	}
	done()

	ctx, done = attend("another", nil)
	if err := ReserveKeeping(ctx, limit/2, nil, 0); err != nil || unread.Err() == nil {
		t.Errorf("another asker's: %v; the unread one: %v", err, unread.Err())
	}
	done()
	if b := b; b.bytes+len(b.byAsker)+len(b.large)+len(b.waiting)+len(b.turns) != 0 {
		t.Errorf("%d bytes are still held, by %v", b.bytes, b.byAsker)
	}
}

// The slow asker always has more answers waiting, each ready to take the room of one that is hung up on.
func TestTheRoomOfAnUnreadAnswerGoesToTheAskerThatNeededIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const limit = 10 << 20
		b := New()
		b.SetLimit(limit)
		life, stop := context.WithCancel(t.Context())
		defer stop()
		go func() {
			for ; life.Err() == nil; time.Sleep(20 * time.Millisecond) {
				go func() {
					unread, hangUp := context.WithCancel(life)
					defer hangUp()
					if ctx, done, err := b.Attend(unread, "slow", 100, hangUp); err == nil {
						defer done()
						if ReserveKeeping(ctx, limit*3/4, nil, 0) == nil {
							<-unread.Done()
						}
					}
				}()
			}
		}()
		for i := range 20 {
			time.Sleep(700 * time.Millisecond)
			ctx, done, err := b.Attend(life, "another", 100, nil)
			if err == nil {
				err = ReserveKeeping(ctx, limit*3/4, nil, 0)
				done()
			}
			if err != nil {
				t.Errorf("answer %d: %v", i, err)
			}
		}
		stop()
		time.Sleep(time.Second)
	})
}
