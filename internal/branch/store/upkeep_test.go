package store

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAStoreGetsReadySoonAfterABurst(t *testing.T) {
	const calm = warmEvery / calmParts
	for burst, want := range map[int]time.Duration{0: warmEvery, 3: 3*time.Second + calm, 12: warmEvery} {
		synctest.Test(t, func(t *testing.T) {
			s, began := &Store{caughtUp: make(chan struct{}, 1), opts: Options{limits: defaultLimits}}, time.Now()
			for second := range burst {
				defer time.AfterFunc(time.Duration(1+second)*time.Second, func() { wake(s.caughtUp) }).Stop()
			}
			if !s.awaitWarming() || time.Since(began) != want {
				t.Errorf("with a burst of %d s it waited for %v, want %v", burst, time.Since(began), want)
			}
		})
	}
}
