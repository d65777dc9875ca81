package squid

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/fernway/treetop/internal/ship/cache"
)

func TestSquidKeepsItsImplicitLogAtEveryStepOfASetUp(t *testing.T) {
	t.Parallel()
	s := squid{Machine: cache.Machine{Root: t.TempDir()}}
	s.Run = func(context.Context, ...string) (string, error) {
		if text, _ := os.ReadFile(s.ownLogConf()); !strings.Contains(string(text), "daemon:") {
			t.Errorf("a kill now would leave %q", text)
		}
		return "", context.Canceled
	}
	err := errors.Join(cache.WriteFile(s.Root+Settings, "include "+s.conf()),
		cache.WriteFile(s.Root+"/usr/share/treetop/spool/squid.conf", "access_log "+s.Spool("squid")+"\n"))
	if failure := s.Install(t.Context()); err != nil || !errors.Is(failure, context.Canceled) {
		t.Fatal(err, failure)
	}
}
