package question

import (
	"testing"

	"github.com/fernway/treetop/client"
	"github.com/fernway/treetop/internal/coordinator/engine"
)

func TestAnUnverifiedAnswerHasNoCertainRowOfEitherKind(t *testing.T) {
	shared := []client.Item{{Key: "/a", Certain: true, CertainAmongAnswered: true}}
	exact := &Reply{Top: &engine.Answer{Answer: &client.Answer{Status: client.Exact, Items: shared}}}
	a := exact.WithDoubt(&client.Unverified{}).Top
	if it := a.Items[0]; it.Certain || it.CertainAmongAnswered || !shared[0].CertainAmongAnswered || exact.Status() != client.Exact {
		t.Errorf("got %+v, and the shared row is %+v", it, shared[0])
	}
}
