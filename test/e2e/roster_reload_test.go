//go:build e2e

package e2e

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/client"

	"github.com/fernway/treetop/internal/sys/adminsocket"
)

// A heldContext stops the first caller of Done until it is released. A reload makes that call as it waits for the branches.
type heldContext struct {
	context.Context
	once           sync.Once
	held, released chan struct{}
}

func (c *heldContext) Done() <-chan struct{} {
	c.once.Do(func() {
		close(c.held)
		<-c.released
	})
	return c.Context.Done()
}

// putDuringAReload leaves b2 out of the file, and sends the full roster to a coordinator while coordinator 0 waits to reload.
func putDuringAReload(r *rig, to func(reloading node) node) {
	r.ageFleet(2 * time.Hour) // so the wait for the branches lasts 25 s, and the reload is sure to begin in it
	running := r.openCoordinator(r.coordinatorConfig(0))
	c := r.run(running.URL(), running.Run)
	c.awaitLoaded()
	r.writeRoster("b1")
	ctx := &heldContext{Context: r.Context(), held: make(chan struct{}), released: make(chan struct{})}
	release := sync.OnceFunc(func() { close(ctx.released) })
	defer release()
	reloaded := make(chan error, 1)
	go func() { reloaded <- running.ReloadRoster(ctx) }()
	<-ctx.held
	editor := to(c)
	r.branch("b1")
	r.branch("b2")
	editor.awaitReady()
	before, full := running.RosterEdits(), string(rosterOf("b1", "b2"))
	must(editor.api.SetRoster(r.Context(), []byte(full), client.RosterEdit{}))(r)
	if running.RosterEdits() == before {
		r.Error("a signal that waits for its turn would not see the edit")
	}
	release()
	if <-reloaded == nil {
		r.Error("the reload reported no failure")
	}
	c.wantReply("GET", "/v1/roster", "", 200, full)

	// This is what a start does.
	r.check(running.ReloadEditedRoster(r.Context()))
	c.wantReply("GET", "/v1/roster", "", 200, full)
	r.check(running.ReloadRoster(r.Context()))
	c.awaitRoster("b1")
}

func TestAWaitingReloadGivesWayToAnEditThatChangedNothing(t *testing.T) {
	putDuringAReload(newRig(t, 1, "b1", "b2"), func(reloading node) node { return reloading })
}

func TestAWaitingReloadGivesWayToSuchAnEditAtAnotherCoordinator(t *testing.T) {
	r := newRig(t, 2, "b1", "b2")
	r.useEtcd()
	putDuringAReload(r, func(node) node {
		other := r.coordinator(1)
		other.awaitLoaded()
		return other
	})
}

// The roster arrives before the signal, and is stored while the reload waits.
func TestAnEarlierEditThatChangedNothingCancelsNoReload(t *testing.T) {
	r := newRig(t, 1, "b1")
	r.ageFleet(2 * time.Hour) // so the wait for the branches lasts 25 s, and the reload is sure to begin in it
	running := r.openCoordinator(r.coordinatorConfig(0))
	c := r.run(running.URL(), running.Run)
	c.awaitLoaded()
	body, sender := io.Pipe()
	defer sender.Close()
	put := must(http.NewRequestWithContext(t.Context(), "PUT", running.URL()+"/v1/roster", body))(t)
	put.Header.Set("Expect", "100-continue")
	referral := must(http.Get(running.URL() + "/v1/revocations"))(t)
	referral.Body.Close()
	toSocket := func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("unix", referral.Header.Get(adminsocket.Header))
	}
	status := make(chan int, 1)
	go func() {
		defer close(status)
		if reply, err := (&http.Transport{DialContext: toSocket, ExpectContinueTimeout: time.Hour, DisableKeepAlives: true}).RoundTrip(put); err == nil {
			reply.Body.Close()
			status <- reply.StatusCode
		}
	}()
	must(sender.Write(rosterOf("b1")))(t) // this returns once the coordinator has begun to read

	r.writeRoster("b1", "b2")
	ctx := &heldContext{Context: r.Context(), held: make(chan struct{}), released: make(chan struct{})}
	release := sync.OnceFunc(func() { close(ctx.released) })
	defer release()
	reloaded := make(chan error, 1)
	go func() { reloaded <- running.ReloadRoster(ctx) }()
	<-ctx.held
	r.branch("b1")
	c.awaitReady()
	sender.Close()
	if got := <-status; got != 200 {
		t.Errorf("the roster got %d", got)
	}
	release()
	r.check(<-reloaded)
	c.awaitRoster("b1", "b2")
}

// The reload begins a quarter of a second after its signal, and then does what a start would.
func TestAReloadGivesWayToARosterThatWasSentJustAfterItsSignal(t *testing.T) {
	r := newRig(t, 1, "b1", "b2")
	running := r.openCoordinator(r.coordinatorConfig(0))
	c := r.run(running.URL(), running.Run)
	r.branch("b1")
	r.branch("b2")
	c.awaitReady()
	r.writeRoster("b1")
	running.NoteSignal()
	full := rosterOf("b1", "b2")
	must(c.api.SetRoster(r.Context(), full, client.RosterEdit{}))(r)
	if running.ReloadEditedRoster(r.Context()) == nil {
		t.Error("the reload reported no failure")
	}
	c.wantReply("GET", "/v1/roster", "", 200, string(full))
	running.NoteSignal()
	r.check(running.ReloadRoster(r.Context()))
	c.awaitRoster("b1")
}
