package shops

import (
	"encoding/json"
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

var seed = flag.Uint64("seed", rand.Uint64N(1e9), "the seed of the runs")

func TestMonths(t *testing.T)   { mustKeepPromises(t, Months, Reports, Acknowledged, LeftOut) }
func TestPersonal(t *testing.T) { mustKeepPromises(t, Personal, Expires, Rights) }
func TestClosures(t *testing.T) { mustKeepPromises(t, Closures, Acknowledged, LeftOut) }
func TestStops(t *testing.T)    { mustKeepPromises(t, Stops, StopsGently, Acknowledged) }
func TestRises(t *testing.T)    { mustKeepPromises(t, Rises, Repeated) }
func TestMemory(t *testing.T)   { mustKeepPromises(t, Memory, WithinMemory, Reports) }

// mustKeepPromises makes a run, which must break no promise and put some to the test.
func mustKeepPromises(t *testing.T, kind Kind, tested ...string) {
	t.Parallel()
	launchtest.Need(t, "etcd")
	spec := launch.Spec{Binary: launchtest.Binary(t), Dir: launchtest.Folder(t, launchtest.QuietDisk()), Seed: *seed, Branches: 4}
	record, err := Run(t.Context(), kind, spec, true)
	saved, _ := json.Marshal(record) // it has nothing that could fail
	if err := errors.Join(err, os.WriteFile(filepath.Join(spec.Dir, "record.json"), saved, 0o600)); err != nil {
		t.Fatalf("seed %d: %v", *seed, err)
	}
	verdict := Judge(record)
	for _, v := range verdict.Violations[:min(len(verdict.Violations), 10)] {
		t.Errorf("seed %d: %s was broken by %s: %s", *seed, v.Promise, v.Where, v.What)
	}
	for _, promise := range tested {
		if verdict.Tests[promise] == 0 {
			t.Errorf("seed %d: the run never put %q to the test", *seed, promise)
		}
	}
	// A search that finds no client who is there would pass whatever the shops kept.
	if kind == Personal && (len(record.Searches) == 0 || len(record.Searches[0].Found) == 0) {
		t.Errorf("seed %d: the first search of the files found no client", *seed)
	}
}
