package branch

import (
	"log/slog"
	"testing"

	"github.com/fernway/treetop/internal/branch/store"
	"github.com/fernway/treetop/internal/core/item"
	"github.com/fernway/treetop/internal/core/wire"
)

func TestAPanicInOneReadFailsOnlyThatRead(t *testing.T) {
	n := start(t)
	s := n.newSession()
	defer s.Close()
	post(t, n, "", oneUpdate)
	reporter := n.reporter
	n.reporter = nil
	parts := ask(t, s, taking(&wire.Read{Pin: 1, Ask: &wire.Ask{Rising: 1, Leaders: 1}}, &wire.Read{Pin: 2, Ask: &wire.Ask{Lookup: make([]byte, item.IDBytes)}})).Parts
	n.reporter = reporter
	if parts[0].Refusal.GetDetail() != errDefect.Error() || parts[1].Refusal != nil {
		t.Errorf("it tells %v", parts)
	}
	if again := ask(t, s, reading(&wire.Read{Pin: 1, Ask: &wire.Ask{Leaders: 1}})); refusalOf(again) != nil {
		t.Errorf("it then tells %v", again)
	}
}

func TestAPanicInTheStoreIsNotConfined(t *testing.T) {
	defer func() {
		if recover() == nil {
			t.Error("the branch went on")
		}
	}()
	_ = confined(slog.New(slog.DiscardHandler), func() error {
		new(store.Snapshot).Close()
		return nil
	})
}
