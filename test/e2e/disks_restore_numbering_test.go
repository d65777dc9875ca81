//go:build e2e

package e2e

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/branch/store"
)

// A restored branch waits for each producer to say how far it had got. One that is started with 0, as in
// ExampleProducer, does not know: it only repeats what the branch tells it. That must not end the wait.
func TestAProducerThatHasForgottenItsNumberDoesNotVouchForARestoredBranch(t *testing.T) {
	t.Parallel()
	for _, seen := range []bool{true, false} {
		t.Run(fmt.Sprint("a coordinator saw the lost batch: ", seen), func(t *testing.T) {
			r := newRig(t, 1, "b1")
			cutOff := func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} }
			runProgram := func(b node, key string, value uint64) error {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				p := b.api.NewProducer("thumbnailer", 0, "requests", "bytes_saved")
				r.check(p.Add(key, 1, value))
				_, err := p.Flush(ctx)
				return err
			}
			c, b := r.coordinator(0), r.branch("b1")
			r.check(runProgram(b, "/a", 1))
			c.awaitTop("", "exact /a=1")
			backup := must(b.api.Backup(t.Context()))(t)
			must(store.Restore(vfs.Default, r.path("restored"), backup))(t)
			r.check(backup.Close())
			if !seen {
				b.stop()
				b = r.branch("b1", cutOff)
			}
			r.check(runProgram(b, "/lost", 1000))
			if seen {
				c.want("", "exact /lost=1000 /a=1")
			}
			b.stop()
			c.await("b1", client.StateDown)

			// The program is on the same machine, and so reaches the branch before a coordinator does.
			r.copyDir("b1", "restored")
			b = r.branch("b1", cutOff)
			_ = runProgram(b, "/new", 2) // it may refuse
			b.stop()
			r.branch("b1")
			c.awaitConnected("b1")
			if answer := c.top(""); answer.Status == client.Exact {
				t.Errorf("/lost=1000 was acknowledged and nobody has accepted its loss, yet the answer is %q", summary(answer))
			}
		})
	}
}
