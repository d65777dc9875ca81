package link

import (
	"bytes"
	"context"
	"encoding/binary"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/transport/link/protocol"
	"github.com/fernway/treetop/internal/transport/pki"
)

func TestATrafficNoteIsReadBack(t *testing.T) {
	ours := trafficNote{At: 1, Again: 1}
	ours.Down[0], ours.Tested = 1<<20, protocol.TestResult{Usual: 1 << 20, Roster: 1 << 20}
	file := must(binary.Append(nil, binary.BigEndian, ours))
	if got := must(readTraffic(bytes.NewReader(file))); got != ours {
		t.Errorf("read %+v, want %+v", got, ours)
	}
}

// An idle link's file is seldom written, but the next process must know of a test and its result.
func TestAnIdleLinksTestsAreNoted(t *testing.T) {
	simulate(t, shape{kbps: 1000, delay: 100 * time.Millisecond}, func(t *testing.T, bed *testbed) {
		bed.setNominal(2000) // so that a second test follows the first
		l, path := bed.listen(1), filepath.Join(t.TempDir(), "traffic")
		config := DialConfig{
			Identity: must(pki.Load(must(bed.authority.Issue("b0", pki.DefaultLifetime)))), Coordinators: []string{"127.0.0.1:1"},
			NewHandler: func() Handler { return serveFunc(supply) }, TrafficFile: path,
		}
		var running sync.WaitGroup
		defer running.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		running.Go(func() { must(0, dial(ctx, fixed(bed.open(branchPort, &bed.up)), config)) })
		bed.accept(l)
		read := func() trafficNote { return must(readTraffic(bytes.NewReader(must(os.ReadFile(path))))) }
		time.Sleep(30 * time.Second)
		if read().Tested.Usual == 0 {
			t.Error("the first test's result was not noted")
		}
		time.Sleep(59 * time.Minute)
		for since := time.Now(); bed.up.busiest(since, time.Second) < 10<<10; time.Sleep(50 * time.Millisecond) {
			if time.Since(since) > time.Minute {
				t.Fatal("no second test was made")
			}
		}
		if age := time.Since(time.Unix(0, read().At)); age > 2*time.Second {
			t.Errorf("during the second test the note was %v old", age)
		}
	})
}
