package branch

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/client"
)

// offer makes one attempt at a batch whose sender has seen the given namesakes, and reports whether it was overtaken.
func offer(t *testing.T, c *client.Client, producer string, number uint64, seen string) (overtaken bool) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	batch := client.NewBatch("requests")
	_, err := c.Deliver(ctx, client.Delivery{
		Producer: producer, Number: number, Batch: batch, Seen: func() string { return seen }, Retrying: func(error) { cancel() },
	})
	p, refused := errors.AsType[*client.Problem](err)
	if err != nil && (!refused || !p.Overtaken) {
		t.Error(err)
	}
	return err != nil
}

func TestABatchIsRefusedIfItsSenderHasNotSeenItsNamesakes(t *testing.T) {
	t.Parallel()
	n := start(t)
	c, err := client.New(client.Config{Servers: []string{n.URL()}})
	check(t, err)
	look := func(producer string) string {
		found, err := c.Namesakes(t.Context(), "log")
		check(t, err)
		return found.Seen(producer)
	}
	expect := func(what, producer string, number uint64, seen string, overtaken bool) {
		t.Helper()
		if offer(t, c, producer, number, seen) != overtaken {
			t.Fatalf("%s: overtaken is %t", what, !overtaken)
		}
	}
	const a, b = "log.aaaaaaaa", "log.bbbbbbbb"
	alone := look(a)
	for number := range uint64(2) {
		expect("its own batches", a, number+1, alone, false)
		expect("another log", "log2.aaaaaaaa", number+1, alone, false)
	}
	expect("a start on an empty folder", b, 1, look(b), false)
	expect("after that start", a, 3, alone, false)
	expect("a shipper of an earlier build", b, 2, "", false)
	expect("after the other's lines", a, 4, alone, true)
	expect("a duplicate", a, 3, alone, false)
	seen := look(a)
	expect("the other's next batch", b, 3, look(b), false)
	expect("after that batch", a, 4, seen, true)
	if next := n.store.NextBatch(a); next != 4 {
		t.Fatalf("the next batch is %d after a refusal of 4", next)
	}
	expect("after another look", a, 4, look(a), false)
}

// Batches that share a sync must see one another.
func TestOnlyOneOfSeveralNewOutboxesGetsItsLinesIn(t *testing.T) {
	t.Parallel()
	c, err := client.New(client.Config{Servers: []string{start(t).URL()}})
	check(t, err)
	var all sync.WaitGroup
	var applied atomic.Int32
	for letter := 'a'; letter < 'q'; letter++ {
		producer := fmt.Sprintf("log.aaaaaaa%c", letter)
		offer(t, c, producer, 1, "")
		all.Go(func() {
			if !offer(t, c, producer, 2, client.Namesakes{}.Seen(producer)) {
				applied.Add(1)
			}
		})
	}
	all.Wait()
	if applied.Load() != 1 {
		t.Errorf("%d batches were applied, want 1", applied.Load())
	}
}
