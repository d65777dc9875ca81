package coordinator

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/coordinator/schedule"
)

func TestAHistoryNeedsOnlyOnePinAtATime(t *testing.T) {
	for pins, takes := range map[int]time.Duration{0: 0, 1: 48 * time.Second, 5: 10 * time.Second, 48: time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var answered atomic.Int64
			held, began := make(chan struct{}, pins), time.Now()
			err := askInTurns(t.Context(), slices.Repeat([]pointAsker{func(context.Context, time.Duration) error {
				select {
				case held <- struct{}{}:
				default:
					return schedule.ErrBusy
				}
				time.Sleep(time.Second)
				<-held
				answered.Add(1)
				return nil
			}}, 48), time.Minute)
			if pins == 0 && !errors.Is(err, schedule.ErrBusy) || pins > 0 && (err != nil || answered.Load() != 48) || time.Since(began) != takes {
				t.Errorf("%d pins: %d points after %v: %v", pins, answered.Load(), time.Since(began), err)
			}
		})
	}
}
