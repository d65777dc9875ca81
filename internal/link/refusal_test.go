package link

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/pki"
	"github.com/fernway/treetop/internal/testkit/knownbug"
)

// Bug 504.
func TestAFailedHandshakeTellsOneProcessFromTheNext(t *testing.T) {
	rotate := func(bed *testbed) { bed.authority = must(pki.Rotate(filepath.Dir(bed.authority.Path("b0")), false)) }
	for name, estrange := range map[string]func(*testbed){
		"the certificate has expired":      func(*testbed) { time.Sleep(3 * time.Hour) },
		"the branch has missed a rotation": rotate,
		"the coordinator has missed a rotation": func(bed *testbed) {
			path := bed.authority.Path(pki.Coordinator)
			old := must(os.ReadFile(path))
			rotate(bed)
			must(bed.authority.Issue("b0", time.Hour))
			must(0, os.WriteFile(path, old, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, lan, func(t *testing.T, bed *testbed) {
				identity := must(pki.Load(must(bed.authority.Issue("b0", time.Hour))))
				estrange(bed)
				target := bed.newTarget(identity, bed.open(branchPort, &bed.up), supply)
				process := func() string {
					_, err := target.connect(t.Context(), nil)
					refusal, refused := errors.AsType[Refusal](err)
					if !refused {
						t.Fatal("no refusal:", err)
					}
					return refusal.Process
				}
				l := bed.listen(1)
				first, again := process(), process()
				l.Close()
				bed.listen(1)
				if next := process(); first == "" || first != again || next == first {
					t.Errorf("one process was %q and %q, and the next %q", first, again, next)
				}
			})
		})
	}
}

// A branch of an earlier build pauses for a minute unless the error of a dial has other words than the last.
func TestABranchOfAnEarlierBuildTellsOneProcessFromTheNext(t *testing.T) {
	if knownbug.Open(t, 504) {
		return
	}
	simulate(t, lan, func(t *testing.T, bed *testbed) {
		target := bed.newTarget(must(pki.Load(must(bed.authority.Issue("b0", time.Hour)))), bed.open(branchPort, &bed.up), supply)
		time.Sleep(3 * time.Hour)
		l := bed.listen(1)
		_, first := target.connect(t.Context(), nil)
		l.Close()
		bed.listen(1)
		if _, next := target.connect(t.Context(), nil); first.Error() == next.Error() {
			t.Errorf("both processes refuse an expired certificate with: %v", next)
		}
	})
}
