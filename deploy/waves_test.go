//go:build e2e

package deploy

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fernway/treetop/internal/lab/launch/launchtest"
)

// These are the steps of docs/guide/operating.md, from a release that speaks another protocol.
func TestAnUpgradeInWavesHasAnExactAnswerAfterEach(t *testing.T) {
	t.Parallel()
	old, present := launchtest.BinaryAt(t, "e805e1da"), launchtest.Binary(t)
	u := newUpgrade(t)
	install := func(shop, binary string) {
		u.start(shop, binary, u.branchLine(shop))
		u.expectLogged(shop, "the branch is ready")
		u.serve(shop, binary)
	}
	// expectExit waits until the check of a wave exits with a code.
	expectExit := func(wave, want int) {
		t.Helper()
		eventually(t, func() error {
			out, err := u.command(present, fmt.Sprintf("top --server http://%s --by requests -k 1 --where wave=%d --min-coverage 100%%", u.addrs["hq"], wave)).CombinedOutput()
			if exit, failed := errors.AsType[*exec.ExitError](err); err == nil && want == 0 || failed && exit.ExitCode() == want {
				return nil
			}
			return fmt.Errorf("wave %d gives %v, want the code %d:\n%s", wave, err, want, out)
		})
	}

	u.must(os.WriteFile(filepath.Join(u.dir, "roster.csv"), []byte("name,kbps,wave\nleeds,100000,1\nyork,100000,2\n"), 0o600))
	u.must(u.command(old, "pki init --dir pki").Run())
	u.must(u.command(old, "pki issue --dir pki leeds york").Run())
	u.coordinator(old)
	install("leeds", old)
	install("york", old)
	u.expectAnswer()

	u.coordinator(present)
	expectExit(1, 3)
	install("leeds", present)
	expectExit(1, 0)

	// The second wave goes on counting while it waits.
	u.serve("york", old)
	expectExit(2, 3)
	u.expectAnswer("york")
	install("york", present)
	expectExit(2, 0)
	u.expectAnswer()
}
