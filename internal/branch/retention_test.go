package branch

import (
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/transport/link"
)

func TestARetentionIsDisputedOnceTheLastCoordinatorThatHasItLeaves(t *testing.T) {
	t.Parallel()
	config := newConfig(t)
	config.Retention = 48 * time.Hour
	b := run(t, config)
	greet := func(retention time.Duration) link.Handler {
		s, hello := b.newSession(), wire.NewHello("", config.Identity.Secret(), b.config.Counters, b.config.Hour, retention)
		ask(t, s, &wire.Request{Body: &wire.Request_Hello{Hello: hello}})
		return s
	}
	wantDisputed := func(when string, want bool) {
		if got := b.store.Health().Disputed; got != want {
			t.Errorf("%s, the retention is disputed: %t", when, got)
		}
	}
	first, second := greet(config.Retention), greet(config.Retention)
	defer greet(0).Close()
	first.Close()
	ask(t, second, &wire.Request{})
	wantDisputed("while one still agrees", false)
	second.Close()
	wantDisputed("after it has left", true)
}
