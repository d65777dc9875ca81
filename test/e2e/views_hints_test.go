//go:build e2e

package e2e

import (
	"context"
	"errors"
	"net/http"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/roster"
)

// Hints only say which views to keep warm: "losing it costs rounds, never the answer". In etcd the same record would stop every coordinator.
func TestACoordinatorStartsAlthoughItsHintsAreDamaged(t *testing.T) {
	r := newRig(t, 1, "a")
	c := r.coordinator(0)
	r.branch("a")
	c.await("a", client.StateUp)
	c.stop()
	db := must(roster.OpenFile(r.path("coordinator0/"+roster.FileName), r.logger("test")))(t)
	// A colon with one bit flipped.
	r.check(roster.Update(t.Context(), db, "hints", func([]byte) ([]byte, error) { return []byte(`{"hints";{}}`), nil }))
	r.check(db.Close())

	restarted, ended := r.openCoordinator(r.coordinatorConfig(0)), make(chan error, 1)
	c = r.run(restarted.URL(), func(ctx context.Context) error { ended <- restarted.Run(ctx); return nil })
	r.eventually(func() error {
		select {
		case err := <-ended:
			t.Fatal("the coordinator does not start: ", err)
		default:
		}
		reply, err := http.Get(c.url + "/readyz")
		if err != nil {
			return err
		}
		reply.Body.Close()
		if reply.StatusCode != http.StatusOK {
			return errors.New(reply.Status)
		}
		return nil
	})
}
