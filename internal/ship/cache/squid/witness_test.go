package squid

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/fernway/treetop/internal/ship/spool"
)

func TestRootTakesNoSettingsThatSquidsUserCanHaveChosen(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give a file away")
	}
	const stranger = 65534
	for name, c := range map[string]struct {
		change func(dir, settings string) error
		isRead bool
	}{
		"root's own":       {func(_, _ string) error { return nil }, true},
		"another's file":   {func(_, settings string) error { return os.Chown(settings, stranger, -1) }, false},
		"another's folder": {func(dir, _ string) error { return os.Chown(dir, stranger, -1) }, false},
		"an open folder":   {func(dir, _ string) error { return os.Chmod(dir, 0o777) }, false},
	} {
		var isAsked atomic.Bool
		manager := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { isAsked.Store(true) }))
		defer manager.Close()
		dir := t.TempDir()
		w, settings := spool.SquidWitness{Path: dir + "/a.spool"}, dir+"/squid.conf"
		defer w.Close()
		squid := exec.CommandContext(t.Context(), dir+"/squid", "-c", "read line", "-f", settings)
		_, err := spool.Keep(w.Path, 1<<20)
		_, noPipe := squid.StdinPipe()
		err = errors.Join(err, noPipe, os.Symlink("/bin/sh", squid.Path), squid.Start(), w.Open(), w.SetWhere(spool.SquidAddress{Settings: settings}),
			os.WriteFile(settings, []byte("http_port "+manager.Listener.Addr().String()), 0o644), c.change(dir, settings))
		if err != nil {
			t.Fatal(err)
		}
		if err := Ask(t.Context(), w.Path, "", false); isAsked.Load() != c.isRead {
			t.Errorf("%s: its port was asked: %t (%v)", name, isAsked.Load(), err)
		}
		_, _ = squid.Process.Kill(), squid.Wait() // it ends by that signal
	}
}

func TestSquidsUserChoosesNoRequestThroughTheSpoolsNote(t *testing.T) {
	t.Parallel()
	var asked atomic.Int32
	victim := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { asked.Add(1) }))
	defer victim.Close()
	address := victim.Listener.Addr().String()
	// The keeper must go by the note's port, but only root's requests pass for another user's.
	for noted, isRoot := range map[string]bool{address: true, address + "/v1/top?tag=": false, "a@" + address: false} {
		w := countWitness{SquidWitness: spool.SquidWitness{Path: t.TempDir() + "/a.spool"}, wary: isRoot}
		defer w.Close()
		_, err := spool.Keep(w.Path, 1<<20)
		if err := errors.Join(err, w.Open(), w.SetWhere(spool.SquidAddress{Address: noted})); err != nil {
			t.Fatal(err)
		}
		if _, err := w.compare(t.Context()); asked.Swap(0) > 0 {
			t.Errorf("%s was asked (%v)", noted, err)
		}
	}
}
