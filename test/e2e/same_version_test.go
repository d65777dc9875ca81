//go:build e2e

package e2e

import (
	"bytes"
	"compress/gzip"
	"testing"

	"github.com/fernway/treetop/client"
)

// After etcd has lost its data, a new coordinator stores its roster as version 1. A running one, whose
// roster is also version 1, takes that over. The two have as many branches, and b has another place in each.
func TestARosterOfTheSameVersionGivesNoBranchTheReportsOfAnother(t *testing.T) {
	r := newRig(t, 2, "a", "b", "c")
	// Of two rosters with one version, that which sorts later when compressed stands.
	before, after, leaver := []string{"a", "b"}, []string{"b", "c"}, "a"
	if bytes.Compare(zipped(rosterOf(before...)), zipped(rosterOf(after...))) > 0 {
		before, after, leaver = after, before, "c"
	}
	etcd := r.useEtcd()
	r.writeRoster(before...)
	running, gone, b := r.coordinator(0), r.branch(leaver), r.branch("b")
	gone.send("p", 1, "/of-the-leaver", 1000)
	b.send("p", 1, "/of-b", 5)
	running.await(leaver, client.StateUp)
	running.await("b", client.StateUp)
	ofB := running.want("k=1&prefix=/of", "exact /of-the-leaver=1000").Snapshots["b"]
	gone.stop()
	b.stop()

	etcd.Kill()
	etcd.Wipe()
	etcd.Restart()
	r.writeRoster(after...)
	r.coordinator(1).awaitRoster(after...)
	// The running one would read it within a minute. Sending the same roster again changes nothing, and has it look now.
	must(running.api.SetRoster(t.Context(), rosterOf(after...), client.RosterEdit{Remove: true}))(t)
	running.awaitRoster(after...)

	answer := running.top("k=1&prefix=/of&where=name=b")
	if got, named := answer.Snapshots["b"]; named && got.Epoch != ofB.Epoch {
		t.Errorf("b is said to be at the epoch %s, but has only had %s", got.Epoch, ofB.Epoch)
	}
	for _, it := range answer.Items {
		if it.Key != "/of-b" {
			t.Errorf("b has never had %s, which is said to have at least %d there, and certain=%v", it.Key, it.Lower, it.Certain)
		}
	}
}

func zipped(text []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	_, _ = w.Write(text)
	_ = w.Close()
	return packed.Bytes()
}
