package link

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
)

func TestAlarmsRingOnceAndOnTimeAsTheyAreMovedAndRemoved(t *testing.T) {
	t.Parallel()
	for count, late := range map[int]time.Duration{3: 1, 1000: alarmGrain} {
		synctest.Test(t, func(t *testing.T) {
			origin, random := time.Now(), rand.New(rand.NewPCG(1, 1))
			s, all, due := newAlarms(origin), make([]*alarm, count), make([]atomic.Int64, count)
			add := func(i int) {
				due[i].Store(int64(protocol.Never))
				all[i] = s.add(func() {
					if by := time.Since(origin) - time.Duration(due[i].Swap(int64(protocol.Never))); by < 0 || by > late {
						t.Errorf("alarm %d of %d rang %v late", i, count, by)
					}
				}, footprint{})
			}
			for i := range all {
				add(i)
			}
			for range 5000 {
				if i := random.IntN(count); random.IntN(5) == 0 {
					s.remove(all[i])
					add(i)
				} else {
					at := time.Since(origin) + time.Duration(random.IntN(count*int(time.Millisecond)))
					due[i].Store(int64(at))
					s.set(all[i], at)
				}
				time.Sleep(time.Duration(random.IntN(int(time.Millisecond))))
				synctest.Wait()
			}
			time.Sleep(time.Minute)
			for i := range all {
				if due[i].Load() != int64(protocol.Never) {
					t.Errorf("alarm %d of %d never rang", i, count)
				}
			}
		})
	}
}
