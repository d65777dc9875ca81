package fleet

import (
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
)

// A process renews its connection, and the older one's hello finishes last. The branch is about to close that one.
func TestALateHelloDoesNotRetireANewerConnection(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	asked, release := make(chan struct{}), make(chan struct{})
	older := &puppet{hello: r.config.Hello, seq: 1}
	hold := sync.OnceFunc(func() {
		close(asked)
		select {
		case <-release:
		case <-t.Context().Done():
		}
	})
	older.edit = func(*wire.Request, *wire.Reply) { hold() }
	r.dial(first, older)
	<-asked
	b := r.branch(first)
	b.mu.Lock()
	late := b.greeting[0]
	b.mu.Unlock()
	r.connect(first, 1, r.config.Hello)
	newer := r.judgement().session
	close(release)
	select {
	case <-newer.conn.Done():
		// The older puppet dials again once it is retired, and that connection rightly takes over.
		if late.conn.Err() == nil {
			t.Error("the newer connection was retired")
		}
	case <-late.conn.Done():
	case <-time.After(time.Minute):
		t.Error("neither connection was retired")
	}
}
