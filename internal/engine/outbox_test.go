package engine

import (
	"context"
	"errors"
	"testing"

	"github.com/fernway/treetop/internal/schedule"
)

func TestUnreadAnswersHoldUpOnlyTheirOwnAsker(t *testing.T) {
	t.Parallel()
	const limit = 10 << 20
	e := &Engine{outbox: newOutbox()}
	e.outbox.setLimit(limit)
	attend := func(asker string, hangUp func()) (context.Context, func()) {
		ctx, done, err := e.Attend(t.Context(), asker, 100, hangUp)
		if err != nil {
			t.Fatal(err)
		}
		return ctx, done
	}
	unread, hangUp := context.WithCancel(t.Context())
	ctx, done := attend("slow", hangUp)
	context.AfterFunc(unread, done)
	if err := reserve(ctx, 2*limit, nil, 0); err != nil {
		t.Fatalf("an answer that is alone: %v", err)
	}
	if _, _, err := e.Attend(t.Context(), "slow", 100<<10, nil); !errors.Is(err, schedule.ErrBusy) {
		t.Errorf("a long question: %v", err)
	}

	ctx, done = attend("slow", nil)
	if err := reserve(ctx, 1000, nil, 0); err != nil {
		t.Errorf("a small answer: %v", err)
	}
	if err := reserve(ctx, limit/2, nil, 0); !errors.Is(err, ErrUnread) || unread.Err() != nil {
		t.Errorf("a second large answer: %v; the first: %v", err, unread.Err())
	}
	done()

	ctx, done = attend("another", nil)
	if err := reserve(ctx, limit/2, nil, 0); err != nil || unread.Err() == nil {
		t.Errorf("another asker's: %v; the unread one: %v", err, unread.Err())
	}
	done()
	if o := e.outbox; o.bytes+len(o.byAsker)+len(o.large)+len(o.waiting) != 0 {
		t.Errorf("%d bytes are still held, by %v", o.bytes, o.byAsker)
	}
}
