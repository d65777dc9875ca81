package setup

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
)

func TestSquidKeepsItsImplicitLogAtEveryStepOfASetUp(t *testing.T) {
	t.Parallel()
	s := squid{Machine: Machine{Root: t.TempDir()}}
	s.Run = func(context.Context, ...string) (string, error) {
		if text, _ := os.ReadFile(s.ownLogConf()); !strings.Contains(string(text), "daemon:") {
			t.Errorf("a kill now would leave %q", text)
		}
		return "", context.Canceled
	}
	err := errors.Join(write(s.Root+SquidSettings, "include "+s.conf()),
		write(s.Root+"/usr/share/treetop/spool/squid.conf", "access_log "+s.spool("squid")+"\n"))
	if failure := s.install(t.Context()); err != nil || !errors.Is(failure, context.Canceled) {
		t.Fatal(err, failure)
	}
}
