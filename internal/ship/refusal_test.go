package ship

import (
	"context"
	"log/slog"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/branch"
	"github.com/fernway/treetop/internal/httpapi"
	"github.com/fernway/treetop/internal/item"
	"github.com/fernway/treetop/internal/pki"
)

// useEmptyBranch points the shipper at a real branch with an empty folder.
func (w *world) useEmptyBranch(counters ...string) (url string) {
	dir := w.t.TempDir()
	authority, err := pki.Init(filepath.Join(dir, "pki"))
	w.must(err)
	path, err := authority.Issue("b1", pki.DefaultLifetime)
	w.must(err)
	identity, err := pki.Load(path)
	w.must(err)
	node, err := branch.Open(branch.Config{
		Dir: filepath.Join(dir, "b1"), Identity: identity, HTTP: httpapi.Config{Addr: "127.0.0.1:0"}, Counters: counters, Logger: slog.New(slog.DiscardHandler),
	})
	w.must(err)
	ctx, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = node.Run(ctx) })
	w.t.Cleanup(func() { stop(); running.Wait() })
	w.config.Client, err = client.New(client.Config{Servers: []string{node.URL()}})
	w.must(err)
	w.t.Cleanup(w.config.Client.Close)
	return node.URL()
}

// expectARunToEndWell ships to the end of the log, and demands that no loss is reported.
func (w *world) expectARunToEndWell() {
	w.t.Helper()
	w.config.Once = true
	w.must(Run(w.t.Context(), w.config))
	if strings.Contains(w.log.String(), "accept-loss") {
		w.t.Fatalf("a loss was reported:\n%s", &w.log)
	}
}

// expectRoom demands that the branch's counter for key has exactly this much room left.
func (w *world) expectRoom(key string, room uint64) {
	w.t.Helper()
	for i, add := range []uint64{room, 1} {
		p := w.config.Client.NewProducer("probe", 0, "bytes")
		w.must(p.Add(key, add))
		if _, err := p.Flush(w.t.Context()); (err == nil) != (i == 0) {
			w.t.Fatalf("adding %d to %s: %v", add, key, err)
		}
	}
}

func TestAFullCounterDoesNotStopTheWholeLog(t *testing.T) {
	w := newWorld(t)
	w.useEmptyBranch("bytes")
	w.write(strings.Repeat(w.line("/huge", maxLineValue, 1), 1023))
	w.expectARunToEndWell()
	w.write(w.line("/huge", maxLineValue, 1))
	w.write(w.line("/other", 1, 1))
	w.expectARunToEndWell()
	w.expectLogged("key=/huge")
	w.expectRoom("/other", item.MaxValue-1)
}

// The batches that an emptied branch asks for may have counters that the fleet has dropped.
func TestShippingGoesOnAfterACounterIsRemoved(t *testing.T) {
	w := newWorld(t)
	w.config.Rules.Counters = []string{"requests", "bytes"}
	w.useEmptyBranch("requests", "bytes")
	w.write(w.line("/a", 1, 1))
	w.expectARunToEndWell()

	w.config.Rules.Counters = []string{"bytes"}
	w.useEmptyBranch("bytes")
	w.write(w.line("/b", 1, 1))
	w.expectARunToEndWell()
	w.expectRoom("/a", item.MaxValue-1)
	w.expectRoom("/b", item.MaxValue-1)

	w.config.Rules.Counters = []string{"hits"}
	w.useEmptyBranch("hits")
	w.expectARunToEndWell()

	// A mistake in the present settings is no reason to leave anything out.
	w.config.Rules.Counters = []string{"misses"}
	if err := Run(t.Context(), w.config); !client.Permanent(err) {
		t.Errorf("with a counter that the fleet lacks, Run = %v", err)
	}
}

func TestABatchThatIsRefusedWholeIsReportedAsLost(t *testing.T) {
	w := newWorld(t)
	w.refuse = "/poison"
	w.write(w.line("/poison", 1, 0))
	w.must(w.poll())
	w.write(w.line("/after", 1, 0))
	w.must(w.poll())
	if got := w.counted(); !w.confessed || len(got) != 1 || got["/after"] != 1 {
		t.Errorf("counted %v; a loss was reported: %t", got, w.confessed)
	}
}
