package link

import (
	"context"
	"errors"
	"net"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/pki"
)

// Bug 407. As package enrol does, the branch testifies without a chain while it goes on dialling.
func TestAWitnessThatHasMissedManyRotationsIsHeardInTime(t *testing.T) {
	t.Parallel()
	simulate(t, slowest, func(t *testing.T, bed *testbed) {
		identity := must(pki.Load(must(bed.authority.Issue("b0", time.Hour))))
		for range 160 {
			bed.authority = must(pki.Rotate(filepath.Dir(bed.authority.Path("b0")), false))
		}
		bed.listenForTestimony(1)
		var opened atomic.Int32
		open := func() (net.PacketConn, error) { return bed.open(branchPort+int(opened.Add(1)), &bed.up), nil }
		var dialling sync.WaitGroup
		defer dialling.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
		defer cancel()
		told, tell := context.WithCancel(ctx)
		defer tell()
		config := DialConfig{Identity: identity, Coordinators: []string{"127.0.0.1:1"}, NewHandler: func() Handler { return serveFunc(echo) }}
		config.Dialled = func(_ string, refusal error) {
			if errors.Is(refusal, pki.ErrLongChain) {
				tell()
			}
		}
		dialling.Go(func() { _ = dial(ctx, open, config) }) // the testimony shows a failure
		<-told.Done()
		a := applicant{openSocket: open, keys: fleetKeys(identity)}
		if reply, err := a.testify(ctx, "127.0.0.1:1", identity.UnchainedTLS(), make([]byte, longestTestimony)); err != nil || len(reply) != 1 {
			t.Errorf("the reply is %v, %v", reply, err)
		}
	})
}
