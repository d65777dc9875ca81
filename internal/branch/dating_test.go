package branch

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/core/wire"
	"github.com/fernway/treetop/internal/sys/uptime"
	"github.com/fernway/treetop/internal/transport/httpapi"
	"github.com/fernway/treetop/internal/transport/pki"
)

// A request that has not seen a batch may have been in flight during a pause that came before that batch.
func TestOnlyARequestThatHasSeenABatchDatesIt(t *testing.T) {
	authority, err := pki.Init(t.TempDir())
	check(t, err)
	path, err := authority.Issue("b1", pki.DefaultLifetime)
	check(t, err)
	identity, err := pki.Load(path)
	check(t, err)
	var seconds atomic.Int64
	booted := time.Now()
	elapsed := func() time.Duration { return time.Duration(seconds.Load()) * time.Second }
	n, err := Open(Config{
		Dir: t.TempDir(), Identity: identity, HTTP: httpapi.Config{Addr: "127.0.0.1:0"},
		Now:    func() time.Time { return booted.Add(elapsed()) },
		Uptime: func() uptime.Reading { return uptime.Reading{Boot: "virtual", Elapsed: time.Hour + elapsed()} },
	})
	check(t, err)
	done := make(chan error)
	go func() { done <- n.Run(t.Context()) }()
	t.Cleanup(func() { check(t, <-done) })
	s := n.newSession()
	defer s.Close()
	post(t, n, "?producer=p&batch=1", oneUpdate)
	for seen := range uint64(2) {
		seconds.Add(5)
		ask(t, s, &wire.Request{KnownSeq: seen, SentAtMillis: booted.Add(elapsed()).UnixMilli()})
		check(t, n.store.Owe(nil)) // any group logs an agreement that is due
		if waits := n.store.AwaitsAgreement(); waits != (seen == 0) {
			t.Errorf("after a request that had seen seq %d, that the batch awaits an agreement is %t", seen, waits)
		}
	}
}
