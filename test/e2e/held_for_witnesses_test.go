//go:build e2e

package e2e

import "testing"

func TestAQuestionOutlastsTheWaitForWitnesses(t *testing.T) {
	r := newRig(t, 1, "b1")
	c := r.coordinator(0)
	r.branch("b1").send("p", 1, "/a", 1)
	c.awaitTop("", "exact /a=1")
	c.stop()
	r.copyDir("backup", "coordinator0")
	r.copyDir("coordinator0", "backup")
	c = r.coordinator(0)
	c.awaitLoaded()
	c.wantReply("GET", "/v1/top?wait=1m", "", 200, `"exact"`)
}
