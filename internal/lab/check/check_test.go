package check

import (
	"errors"
	"flag"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/launch"
	"github.com/fernway/treetop/internal/lab/launch/launchtest"
	"github.com/fernway/treetop/internal/lab/testkit/tier"
)

var seed = flag.Uint64("seed", rand.Uint64N(1e9), "the seed of the traffic and the faults")

// QuickFleet has links that are short and wide, so that many questions fit
// between two faults, and enough branches for totals to pass 2^53.
func QuickFleet(seed uint64) launch.Spec {
	return launch.Spec{Branches: 12, Seed: seed, Links: "20000kbps/40ms", Loss: 0.005, Jitter: 5 * time.Millisecond}
}

// TestFleetKeepsItsPromises is the short run.
func TestFleetKeepsItsPromises(t *testing.T) {
	t.Parallel()
	config := Config{Fleet: QuickFleet(*seed), Faults: 42, Answers: 300}
	config.Fleet.Binary = launchtest.Binary(t)
	if _, err := exec.LookPath("etcd"); err == nil || os.Getenv("TREETOP_TEST_ALL") == "1" {
		config.Fleet.Coordinators = 2
	} else {
		t.Log("etcd is not installed, so there is only one coordinator")
	}
	_, verdict, saved := mustKeepPromises(t, config, "")
	// These need luck, crowds or closures to come up in so short a run; the judge's tests have them for sure.
	rare := []Promise{StaysBounded, WindowBounded, NewestReport, AcceptedLoss, RefusesSoon, FallsBack, Closures}
	for _, promise := range promises {
		if verdict.Tests[promise] == 0 && !slices.Contains(rare, promise) {
			t.Errorf("the run never put %q to the test", promise)
		}
	}
	record, err := Load(saved)
	if err != nil {
		t.Fatal(err)
	}
	if again := report(Judge(record)); again != report(verdict) {
		t.Errorf("the saved record is judged differently:\n%s", again)
	}
}

// These branches keep most of their keys in the tail. Slabs and a census need far more branches, which test/e2e has.
func TestAFleetWithKeysOnDiskKeepsItsPromises(t *testing.T) {
	if tier.Alone(t) {
		return
	}
	config := Config{Fleet: QuickFleet(*seed), Kinds: []Kind{kill, pause, cutBoth, rollBack, restore}, Faults: 15, Answers: 200}
	config.Fleet.Binary, config.Fleet.Branches, config.Fleet.BranchArgs = launchtest.Binary(t), 6, []string{"--memory-keys=300"}
	record, verdict, _ := mustKeepPromises(t, config, quietDisk())
	for _, promise := range []Promise{Exact, Certain} {
		if verdict.Tests[promise] == 0 {
			t.Errorf("the run never put %q to the test", promise)
		}
	}
	if !slices.ContainsFunc(record.Lives, func(life *Life) bool { return life.KeysOnDisk > 0 }) {
		t.Error("no branch had keys on disk")
	}
}

// mustKeepPromises makes a run in a new folder under parent, and ends the test if that breaks a promise. A test that fails keeps the record.
func mustKeepPromises(t *testing.T, config Config, parent string) (record *Record, verdict *Verdict, saved string) {
	t.Helper()
	config.Fleet.Dir = launchtest.Folder(t, parent)
	record, err := Run(t.Context(), config)
	saved = filepath.Join(config.Fleet.Dir, "check.json.gz")
	if record != nil {
		err = errors.Join(err, record.Save(saved))
	}
	if err != nil {
		t.Fatalf("seed %d: %v", *seed, err)
	}
	verdict = Judge(record)
	t.Logf("seed %d\n%s", *seed, report(verdict))
	if len(verdict.Violations) > 0 {
		first := verdict.Violations[0]
		t.Fatalf("These promises were broken: %v. The first was %s, by %s: %s\n"+
			"The logs are beside the record: treetop lab check --judge %s",
			verdict.Broken(), first.Promise, first.Where, first.What, saved)
	}
	return record, verdict, saved
}

func report(v *Verdict) string {
	var text strings.Builder
	v.Print(&text, 3)
	return text.String()
}
