package coordinator

import (
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fernway/treetop/internal/transport/pki"
)

func TestAFleetIsNewOnlyOnItsFirstDay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		if _, err := pki.Init(dir); err != nil {
			t.Fatal(err)
		}
		identity, err := pki.Load(filepath.Join(dir, "coordinator.pem"))
		if err != nil {
			t.Fatal(err)
		}
		n := &Node{config: Config{Identity: identity}}
		time.Sleep(23 * time.Hour)
		if n.fleetIsOlderThan(setUpWithin) {
			t.Error("a fleet that is being set up needs a person's word")
		}
		time.Sleep(2 * time.Hour)
		if _, err := pki.Rotate(dir, true); err != nil {
			t.Fatal(err)
		}
		if !n.fleetIsOlderThan(setUpWithin) {
			t.Error("an old fleet may begin an empty etcd")
		}
	})
}
