package store

import (
	"testing"
	"testing/synctest"
)

// The first request after an hour of silence was sent before it. The agreement of the next must
// still be logged, or a step that follows puts in doubt the times from before the silence.
func TestARequestThatWasHeldUpDoesNotPutOffTheNextAgreement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := startHardware(t, 0)
		m.add(0, 1)
		m.meet(0)
		sent := m.trueTime()
		m.Add(hour)
		m.hear(sent)
		synctest.Wait()
		m.hear(m.trueTime())
		synctest.Wait() // unlike meet, this does not make the store log what it has heard

		m.wallError.Store(2 * hour)
		m.meet(2 * hour)
		m.wallError.Store(0)
		m.meet(0)
		m.want(0, 1, 1)
	})
}
