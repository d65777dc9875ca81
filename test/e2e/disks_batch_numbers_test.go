//go:build e2e

package e2e

import (
	"errors"
	"net/http"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
)

// The whole machine goes back to a snapshot, producer and all, and counts for a while before its link is up.
func TestNewBatchesUnderLostNumbersDoNotHideTheLoss(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	rollBack(c, "p")
	b := r.branch("b1", func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })
	p := b.api.NewProducer("p", 1, "requests", "bytes_saved")
	for range 2 {
		r.check(p.Add("/new", 1, 1))
		must(p.Flush(t.Context()))(t)
	}
	b.stop()

	r.branch("b1")
	c.awaitConnected("b1")
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("this coordinator has answered /a=11, and now says %q", summary(answer))
	}
}

// After an accepted loss the producer starts again from 1. Then the disk that was given up is back.
func TestADiskFromBeforeAnAcceptedLossDoesNotPassForTheBatchesSince(t *testing.T) {
	r := newRig(t, 1, "b1")
	c, b := r.coordinator(0), r.branch("b1")
	b.send("p", 1, "/a", 1)
	b.send("p", 2, "/a", 1)
	c.awaitTop("", "exact /a=2")
	b.stop()
	c.await("b1", client.StateDown)
	r.copyDir("old", "b1")

	r.wipe("b1")
	b = r.branch("b1")
	c.await("b1", client.StateBehind, "behind")
	must(c.api.AcceptLoss(t.Context(), "b1", "the disk is gone"))(t)
	b.send("p", 1, "/b", 1000)
	c.want("", "exact /b=1000")
	b.stop()
	c.await("b1", client.StateDown)

	r.copyDir("b1", "old")
	r.branch("b1")
	c.awaitConnected("b1")
	if answer := c.top(""); answer.Status == client.Exact {
		t.Errorf("this coordinator has answered /b=1000, and now says %q", summary(answer))
	}
}

// A flakyLink loses the first attempt at each batch on its way.
type flakyLink struct{ tried map[string]bool }

func (l flakyLink) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Method == http.MethodPost && !l.tried[r.URL.RawQuery] {
		l.tried[r.URL.RawQuery] = true
		return nil, errors.New("connection reset")
	}
	return http.DefaultTransport.RoundTrip(r)
}

// The machine goes back with its program and its clock. The lost batch came in a retry, and the next one is equal to it.
func TestAnEqualBatchOfTheGoClientDoesNotPassForALostRetry(t *testing.T) {
	for name, send := range map[string]func(*client.Client) error{
		"Producer": func(api *client.Client) error {
			p := api.NewProducer("p", 1, "requests", "bytes_saved")
			_ = p.Add("/a", 1, 10) // the answer shows a failure
			_, err := p.Flush(t.Context())
			return err
		},
		"Deliver": func(api *client.Client) error {
			batch := client.NewBatch("requests", "bytes_saved")
			_ = batch.Add("/a", 1, 10)
			_, err := api.Deliver(t.Context(), client.Delivery{Producer: "p", Number: 2, Batch: batch, New: true})
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1, "b1")
			r.setHour(0)
			c, b := r.coordinator(0), r.branch("b1")
			b.send("p", 1, "/a", 1)
			b.stop()
			r.copyDir("old", "b1")
			b = r.branch("b1")
			r.check(send(must(client.New(client.Config{Servers: []string{b.url}, Transport: flakyLink{map[string]bool{}}}))(t)))
			c.awaitTop("", "exact /a=11")
			b.stop()

			r.copyDir("b1", "old")
			b = r.branch("b1", func(config *branch.Config) { config.Coordinators = []string{"127.0.0.1:1"} })
			r.check(send(b.api))
			b.stop()
			b = r.branch("b1")
			c.awaitConnected("b1")
			c.top("")
			b.send("p", 3, "/b", 1)
			b.awaitReply("/readyz", "~reused")
			c.want("", "incomplete b1:behind")
		})
	}
}
