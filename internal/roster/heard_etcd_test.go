package roster

import (
	"testing"
	"time"

	"github.com/fernway/treetop/client"
)

// Bug 566. fleet.db is gone, and the saved views are not.
func TestAFolderWithoutItsLedgerVoidsWhatEtcdHasRevoked(t *testing.T) {
	etcd := newMemoryStore()
	_, err := seated(t, etcd, "ab").Revoke(t.Context(), client.Revocation{Serial: "1", Branch: "a", At: time.Now()})
	check(t, err)
	l := withCopy(etcd)
	l.RecallHeard(Heard{"a": {"1"}, "b": {"2"}})
	check(t, l.Load(t.Context()))
	if !l.VoidRevoked(t.Context()) || l.Mark("a").Since == 0 || l.Mark("b").Since != 0 {
		t.Errorf("the marks are %+v and %+v", l.Mark("a"), l.Mark("b"))
	}
}
