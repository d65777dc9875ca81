package branch

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/transport/httpapi"
)

// shipperPatience is how long after a start questions wait for a shipper. One that runs calls well within that.
const shipperPatience = 15 * time.Second

// shippersGroup is that of the package's shippers. Its members can write to the spools, so they are trusted with counts already.
const shippersGroup = "treetop-spool"

// serveRefusal has the branch await the log of a shipper on its machine whose token it has refused.
func (n *Node) serveRefusal(w http.ResponseWriter, r *http.Request) error {
	query, name := httpapi.ParseQuery(r), r.PathValue("name")
	id, problem := parseFeed(query, name)
	if err := query.Err(); err != nil {
		return err
	}
	if err := n.feeds.report(id, feedReport{at: n.store.Now(), log: true, waits: true, problem: problem}); err != nil {
		return err
	}
	n.feeds.pass(n.store)
	return httpapi.WriteJSON(w, struct{}{})
}

// shippers holds questions back after a start, until the shipper of each feed has sent a batch. The disk may have
// come back old, and if no coordinator saw what it lacks, only a producer's skip can show that.
// Other producers have not promised to call, and are not waited for.
type shippers struct {
	deadline time.Time
	// called is closed once awaited is empty.
	called chan struct{}

	mu      sync.Mutex
	awaited map[string]bool
}

func awaitShippers(feeds []client.Feed) *shippers {
	s := &shippers{deadline: time.Now().Add(shipperPatience), called: make(chan struct{}), awaited: map[string]bool{}}
	for _, feed := range feeds {
		s.awaited[feed.Name] = true
	}
	if len(feeds) == 0 {
		close(s.called)
	}
	return s
}

// hear notes that the store has taken a batch of a log, or its skip. Call it for no other batch,
// since any producer may have a name like a shipper's.
func (s *shippers) hear(producer string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if name, ok := client.ShipperOf(producer); ok && s.awaited[name] {
		delete(s.awaited, name)
		if len(s.awaited) == 0 {
			close(s.called)
		}
	}
}

func (s *shippers) wait(ctx context.Context) error {
	select {
	case <-s.called:
	case <-time.After(time.Until(s.deadline)):
	case <-ctx.Done():
		return ctx.Err()
	}
	return nil
}
