package doctor

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/coordinator/engine"
)

func TestACoordinatorThatItsHostLimitsGetsAdvice(t *testing.T) {
	t.Parallel()
	for _, name := range []string{engine.LimitCores, engine.LimitMemory, engine.LimitPort, engine.LimitScheduler} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `{"status": "ready", "limited_by": [%q]}`, name)
		}))
		findings := Coordinator(t.Context(), Node{Dir: t.TempDir(), Listen: server.Listener.Addr().String()})
		server.Close()
		load := slices.DeleteFunc(findings, func(f Finding) bool { return f.Check != "load" })
		if len(load) != 1 || load[0].Level != Warning || !strings.Contains(load[0].Found, name) || load[0].Advice == "" {
			t.Errorf("%s: %+v", name, load)
		}
	}
}
