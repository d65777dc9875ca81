package nginx

import (
	"errors"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/fernway/treetop/internal/lab/testkit/fakeprocess"
	"github.com/fernway/treetop/internal/ship/cache"
)

func TestABufferIsFoundFromNginxsPrefix(t *testing.T) {
	for _, command := range []string{"nginx -p $P -c $P/conf/nginx.conf", "nginx -p $P/ -c conf/nginx.conf", "nginx -p $P", "$P/sbin/nginx"} {
		prefix := t.TempDir()
		err := errors.Join(cache.WriteFile(prefix+"/conf/nginx.conf", "http { include unreadable.conf; include sites/*; }"),
			cache.WriteFile(prefix+"/conf/sites/shop", "server { access_log logs/access.log main buffer=64k flush=7s; }"))
		fakeprocess.Start(t, "nginx", "nginx: master process "+os.Expand(command, func(string) string { return prefix }))
		if got := new(loadedSettings).Delay(prefix + "/logs/access.log"); got != 7*time.Second || err != nil {
			t.Errorf("%s gives %v (%v)", command, got, err)
		}
		if got := new(loadedSettings).Delay(t.TempDir() + "/logs/access.log"); got != 0 {
			t.Errorf("%s gives %v to another's log", command, got)
		}
	}
}

func TestAKilledWorkerIsFoundOnlyForALogThatItBuffers(t *testing.T) {
	m := cache.Machine{Root: t.TempDir()}
	const death = " [alert] 7#7: worker process 8 exited on signal 9\n"
	err := errors.Join(cache.WriteFile(m.Root+"/error.log", "2027/01/09 07:05:00"+death+"2027/01/09 07:06:00 [error] 9#9: GET /2027/01/09 07:06:00"+death),
		cache.WriteFile(m.Root+Settings, "error_log "+m.Root+"/error.log; http { access_log /a.log main buffer=1k; access_log /b.log; }"))
	if at, _ := (&loadedSettings{Machine: m}).LastKill("/a.log"); err != nil || at.Minute() != 5 {
		t.Errorf("the last kill was at %v (%v)", at, err)
	}
	if at, _ := (&loadedSettings{Machine: m}).LastKill("/b.log"); !at.IsZero() {
		t.Errorf("a log with no buffer lost lines at %v", at)
	}
}

func TestAKilledWorkerIsFoundThoughItsBufferWasEditedOut(t *testing.T) {
	m := cache.Machine{Root: t.TempDir()}
	kills, settings := &loadedSettings{Machine: m}, "error_log "+m.Root+"/error.log; http { access_log /a.log main"
	err := cache.WriteFile(m.Root+Settings, settings+" buffer=1k; }")
	kills.LastKill("/a.log")
	err = errors.Join(err, cache.WriteFile(m.Root+Settings, settings+"; }"))
	kills.Delay("/a.log")
	err = errors.Join(err, cache.WriteFile(m.Root+"/error.log", "2027/01/09 07:05:00 [alert] 7#7: worker process 8 exited on signal 9\n"))
	kills.listed = time.Time{}
	if err != nil {
		t.Fatal(err)
	} else if at, lost := kills.LastKill("/a.log"); at.IsZero() || lost < time.Hour {
		t.Error("nothing was reloaded, and the kill is missed")
	}
}

func TestABufferLastsAsLongAsItsWorkers(t *testing.T) {
	var b loadedSettings
	dir := t.TempDir()
	settings := dir + "/nginx.conf"
	stop := standInNginx(t, settings)
	var err error
	for _, options := range []string{"buffer=1k flush=7s", ""} {
		err = errors.Join(err, cache.WriteFile(settings, "http { access_log "+dir+"/a.log main "+options+"; }"))
		if got := b.Delay(dir + "/a.log"); got != 7*time.Second || err != nil {
			t.Errorf("with %q the delay is %v (%v)", options, got, err)
		}
		saved := b.Carry("")
		b = loadedSettings{} // the shipper restarts
		b.Carry(saved)
	}
	err = stop()
	if got := b.Delay(dir + "/a.log"); got != 0 || err != nil {
		t.Errorf("after the worker's end the delay is %v (%v)", got, err)
	}
}

// standInNginx starts a master and a worker.
func standInNginx(t *testing.T, settings string) (stop func() error) {
	dir := t.TempDir()
	master := exec.Command("bash", "-c", `(exec -a "nginx: worker process" "$0" -c "echo; read line"); :`, dir+"/nginx", "-c", settings)
	err := os.Symlink(master.Path, dir+"/nginx")
	master.Path, master.Args[0] = dir+"/nginx", "nginx: master process nginx -c "+settings
	input, inErr := master.StdinPipe()
	output, outErr := master.StdoutPipe()
	if err := errors.Join(err, inErr, outErr, master.Start()); err != nil {
		t.Fatal(err)
	}
	_, err = output.Read(make([]byte, 1))
	if err != nil {
		t.Fatal(err)
	}
	stop = func() error { return errors.Join(input.Close(), master.Wait()) }
	t.Cleanup(func() { _ = stop() })
	return stop
}
