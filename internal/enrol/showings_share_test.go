package enrol

import (
	"context"
	"crypto/tls"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/knownbug"
	"github.com/fernway/treetop/internal/pki"
)

// The refused dials alone may take the share of a slow link. Each showing is one more handshake, and nothing makes it wait for room.
func TestShowingsToSeveralCoordinatorsWaitForRoom(t *testing.T) {
	if knownbug.Open(t, 508) {
		return
	}
	synctest.Test(t, func(t *testing.T) {
		identity := got(pki.Load(got(got(pki.Init(t.TempDir())).Issue("b0", time.Hour))))
		coordinators := []string{"a", "b", "c", "d"}
		r := NewRefusals(identity, coordinators, someStamp{})
		var shown atomic.Int32
		r.sender = func(int, *pki.Identity) sender {
			return func(context.Context, string, *tls.Config, []byte) ([]byte, error) {
				shown.Add(1)
				return []byte("{}"), nil
			}
		}
		go r.Run(t.Context())
		for _, addr := range coordinators {
			r.Dialled(addr, errNotListed)
		}
		synctest.Wait()
		if n := shown.Load(); n > 1 {
			t.Errorf("%d handshakes were added at one instant to the four that the share paid for", n)
		}
	})
}
